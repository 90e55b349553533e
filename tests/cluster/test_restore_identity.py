"""A restore gives the backup's facts less what was later removed from those very tables."""

import shutil

import psycopg
import pytest

from backed_up import SCHEMA, drop, facts, load, people


@pytest.fixture
def new(make_cluster):
    return lambda: make_cluster(nodes=3, disks=1)


def test_removals_reach_only_the_tables_that_they_were_for(new, tmp_path):
    source = new()
    load(source, "visits", "one", 1, 2, 3)
    epoch = load(source, "pilot", "one", 1, 2, 3)
    source.run("backup", "--to", tmp_path)
    source.run("withdraw", "--table", "pilot", "--only", 1)
    drop(source, "pilot")
    load(source, "visits", "unconsented", 8)
    source.run("retract", "--table", "visits", "--batch", "unconsented")
    assert "from visits" not in source.run("backup", "--to", tmp_path).stderr

    target = new()
    target.run("restore", "--from", tmp_path, "--epoch", epoch)
    assert (people(target, "visits"), people(target, "pilot")) == ([1, 2, 3], [2, 3])
    target.load("visits", "two", facts(target, 1))

    source.run("withdraw", "--table", "visits", "--only", 2)
    drop(source, "visits")
    source.run("restore", "--from", tmp_path, "--epoch", epoch)
    assert (people(source, "visits"), people(source, "pilot")) == ([1, 3], [2, 3])


def test_a_batch_that_came_and_went_since_is_told_of(new, tmp_path):
    cluster = new()
    load(cluster, "visits", "one", 1)
    cluster.run("backup", "--to", tmp_path)
    load(cluster, "visits", "unconsented", 2)
    cluster.run("retract", "--table", "visits", "--batch", "unconsented")
    drop(cluster, "visits")
    assert (
        "batch unconsented of visits was retracted"
        in cluster.run("restore", "--from", tmp_path).stderr
    )
    load(cluster, "visits", "three", 3)
    assert people(cluster, "visits") == [1, 3]


def test_a_trial_under_the_same_names_takes_nothing(new, tmp_path):
    def try_out(cluster):
        load(cluster, "visits", "two", 2, 3)
        cluster.run("withdraw", "--table", "visits", "--allow-unknown", 1)
        cluster.run("retract", "--table", "visits", "--batch", "two")
        drop(cluster, "visits")

    target = new()
    try_out(target)
    source = new()
    load(source, "visits", "one", 1)
    load(source, "visits", "two", 2, 3)
    source.run("backup", "--to", tmp_path)
    source.down()
    later = new()
    try_out(later)
    for cluster, choice, left in (target, "ignore", [1, 2, 3]), (later, "apply", [2, 3]):
        assert "tables that the backups never had" in cluster.refusal("restore", "--from", tmp_path)
        cluster.run("restore", "--from", tmp_path, "--doubtful-withdrawals", choice)
        assert people(cluster, "visits") == left


def test_a_retraction_is_not_undone_unasked_by_another_commit_of_its_batch(new, tmp_path):
    def restore(*choice):
        drop(cluster, "visits")
        cluster.run("restore", "--from", tmp_path, *choice)

    def load_and_back_up(batch, person):
        epoch = load(cluster, "visits", batch, person)
        cluster.run("backup", "--to", tmp_path)
        return epoch

    cluster = new()
    first, second = load_and_back_up("good", 1), load_and_back_up("bad", 2)
    restore("--epoch", first)
    load_and_back_up("bad", 2)
    restore("--epoch", second)
    cluster.run("retract", "--table", "visits", "--batch", "bad")
    drop(cluster, "visits")
    assert "batch bad of visits was retracted" in cluster.refusal("restore", "--from", tmp_path)


def test_only_the_same_restore_counts_as_a_repeat(new, tmp_path):
    source, saved = new(), tmp_path / "backup"
    load(source, "visits", "one", 1, 2)
    source.run("user add", "ana")
    source.run("backup", "--to", saved)
    stale = shutil.copytree(saved, tmp_path / "stale")
    source.run("user remove", "ana")
    assert "already has tables" in source.refusal("restore", "--from", saved)
    assert source.run("user list").stdout == ""
    source.run("withdraw", "--table", "visits", 2)
    source.run("backup", "--to", saved)

    target = new()
    target.run("restore", "--from", stale)
    target.run("user remove", "ana")
    target.run("restore", "--from", stale)
    assert target.run("user list").stdout == ""
    assert "already has tables" in target.refusal("restore", "--from", saved)
    drop(target, "visits")
    target.run("restore", "--from", saved)
    assert people(target, "visits") == [1]


def test_users_and_dropped_tables_lists_come_in_the_tables_commit(new, tmp_path):
    source, saved = new(), tmp_path / "backup"
    load(source, "labs", "one", 1, 2)
    source.run("withdraw", "--table", "labs", 2)
    drop(source, "labs")
    source.create('table = "stock"\nmeasures = ["n integer"]\n[dimensions]\nd = ["d text"]\n')
    (tmp_path / "stock.csv").write_text("d,n\na,1\n")
    epoch = source.load("stock", "one", tmp_path / "stock.csv")
    for number in range(12):
        source.run("user add", f"user{number}", "--external")
    source.run("backup", "--to", saved)

    target = new()
    with target.spawn("restore", "--from", saved) as restore:
        while restore.poll() is None and target.status()["epoch"] != epoch:
            pass
        restore.kill()
    assert target.run("user list").stdout == source.run("user list").stdout
    target.create(SCHEMA.format("labs"))
    target.run("load", "--table", "labs", "--batch", "b", "--skip-withdrawn", facts(target, 1, 2))
    assert people(target, "labs") == [1]


def test_the_cluster_knows_best_of_its_releases(new, tmp_path):
    cluster = new()
    load(cluster, "visits", "one", 1)
    for name in ("kept", "dropped"):
        cluster.run("release create", name)
    cluster.run("backup", "--to", tmp_path)
    cluster.run("release drop", "dropped")
    cluster.run("release create", "later")
    drop(cluster, "visits")
    cluster.run("restore", "--from", tmp_path)
    assert cluster.query("SELECT release FROM shellcube.releases") == [("kept",), ("later",)]

    # An earlier epoch's release has only the tables of that epoch.
    cluster.create(SCHEMA.format("empty"))
    epoch = load(cluster, "visits", "two", 2)
    load(cluster, "labs", "one", 1)
    cluster.run("release create", "past", "--epoch", epoch)
    with cluster.connect() as connection:
        connection.execute("SET shellcube.release = 'past'")
        assert connection.execute("SELECT count(*) FROM empty").fetchone() == (0,)
        with pytest.raises(psycopg.Error, match="release"):
            connection.execute("SELECT count(*) FROM labs")


def test_a_consent_table_that_was_given_up_opens_no_rows(new, tmp_path):
    source = new()
    load(source, "visits", "one", 1, 2, 3)
    epoch = load(source, "consent", "january", 1, 2, 3)
    ana = {"user": "ana", "password": source.run("user add", "ana").stdout.strip()}
    policy = ["policy add", "consented", "--user", "ana", "--participants-in", "consent"]
    source.run(*policy)
    source.run("grant", "--user", "ana", "--table", "visits")
    source.run("backup", "--to", tmp_path)
    drop(source, "consent")
    load(source, "consent", "february", 1)
    source.run("backup", "--to", tmp_path)

    target = new()
    told = target.run("restore", "--from", tmp_path, "--epoch", epoch).stderr
    target.run("user confirm")
    with target.connect(**ana) as connection:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT id FROM visits")
        assert "policy consented of user ana" in told
        target.run(
            "load", "--table", "consent", "--batch", "b", "--replace", "january", facts(target, 1)
        )
        target.run(*policy)
    with target.connect(**ana) as connection:
        assert connection.execute("SELECT id FROM visits").fetchall() == [(1,)]
