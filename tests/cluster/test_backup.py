"""Backups are incremental, and restore into a cluster of another size with the same answers."""

import psycopg
import pytest

from harness import generate

QUESTIONS = [
    "SELECT region, count(*), sum(cost) FROM visits GROUP BY 1 ORDER BY 1",
    (
        "SELECT sex, compound, count(DISTINCT participant_id), sum(lab_value) FROM visits "
        "GROUP BY 1, 2 ORDER BY 1, 2"
    ),
    "SELECT shellcube.epoch()",
]


def answers(cluster):
    return [cluster.query(sql) for sql in QUESTIONS]


def stamps(folder):
    return {path.name: path.stat().st_mtime_ns for path in (folder / "files").iterdir()}


def test_backup_and_restore(make_cluster, tmp_path):
    facts, saved = tmp_path / "facts", tmp_path / "backup"
    history, night = generate(facts, 4000), generate(facts, 4000, "--night", 1)
    source = make_cluster(nodes=5)
    source.create(facts / "schema.toml")
    first = source.load("visits", "history", *history)
    answers_at_first = answers(source)
    source.run("backup", "--to", saved)
    before = stamps(saved)

    second = source.load("visits", "night", *night)
    answers_at_second = answers(source)
    source.kill("node-1")
    source.run("backup", "--to", saved)
    after = stamps(saved)
    assert before.items() < after.items()

    target = make_cluster(nodes=3, disks=1)
    assert "no backup of epoch 99" in target.refusal("restore", "--from", saved, "--epoch", 99)
    assert "holds no backup" in target.refusal("restore", "--from", facts)
    target.run("restore", "--from", saved, "--epoch", first)
    target.run("restore", "--from", saved, "--epoch", first)
    assert answers(target) == answers_at_first != answers_at_second
    assert target.load("visits", "history", *history) == first
    assert target.load("visits", "night", *night) == second
    assert answers(target) == answers_at_second
    assert "already has tables" in target.refusal("restore", "--from", saved, "--epoch", first)
    assert "another cluster" in target.refusal("backup", "--to", saved)

    source.run("backup", "--to", saved, "--keep", 1)
    assert [path.name for path in (saved / "epochs").iterdir()] == [str(second)]
    target.run("drop", "--table", "visits")
    target.run("restore", "--from", saved)
    assert answers(target)[:-1] == answers_at_second[:-1]


def test_damage_is_mended_by_backup_and_refused_by_restore(make_cluster, tmp_path):
    cluster, saved = make_cluster(nodes=3, disks=1), tmp_path / "backup"
    cluster.create('table = "t"\nmeasures = ["n integer"]\n[dimensions]\nd = ["d text"]\n')
    (tmp_path / "t.csv").write_text("d,n\na,1\nb,2\n")
    cluster.load("t", "one", tmp_path / "t.csv")
    cluster.run("backup", "--to", saved)
    victim = next((saved / "files").iterdir())
    sound = victim.read_bytes()
    victim.write_bytes(sound[:-1])
    cluster.run("backup", "--to", saved)
    assert victim.read_bytes() == sound

    cluster.run("drop", "--table", "t")
    victim.write_bytes(sound[:-1])
    assert f"{victim} is damaged" in cluster.refusal("restore", "--from", saved)
    assert cluster.query("SELECT to_regclass('t')") == [(None,)]


def test_a_restore_keeps_users_and_later_withdrawals(make_cluster, tmp_path):
    source, saved, facts = make_cluster(nodes=3, disks=1), tmp_path / "backup", tmp_path / "t.csv"
    facts.write_text("id,d,n\n1,a,1\n2,b,20\n2,a,300\n3,c,4000\n")
    tables = {"numbered": "bigint", "named": "text"}
    for table, kind in tables.items():
        source.create(
            f'table = "{table}"\nentity = "id {kind}"\nmeasures = ["n integer"]\n'
            '[dimensions]\nd = ["d text"]\n'
        )
        before = source.load(table, "one", facts)
    analyst = {"user": "analyst", "password": source.run("user add", "analyst").stdout.strip()}
    source.run("grant", "--user", "analyst", "--table", "named")
    source.run("grant", "--user", "analyst", "--table", "numbered", "--columns", "n")
    source.run("user add", "leaver")
    assert source.run("backup", "--to", saved).stderr == ""

    source.run("user remove", "leaver")
    for table, other in ("numbered", "named"), ("named", "numbered"):
        done = source.run("withdraw", "--table", table, "--except", other, "--allow-unknown", 2, 9)
        assert "backups still hold" in done.stderr
    assert "predates a withdrawal from named" in source.run("backup", "--to", saved).stderr

    target = make_cluster(nodes=3, disks=1)
    for _ in range(2):
        told = target.run("restore", "--from", saved, "--epoch", before).stderr
        assert f"whoever was withdrawn after epoch {before + 2} (backed up " in told
    target.run("user confirm")
    assert target.run("user list").stdout == "analyst: numbered (n), named\n"
    facts.write_text("id,d,n\n9,a,50000\n4,a,600000\n")
    with target.connect(**analyst) as connection:
        for table in tables:
            assert connection.execute(f"SELECT sum(n) FROM {table}").fetchone() == (4001,)
            target.run("load", "--table", table, "--batch", "two", "--skip-withdrawn", facts)
            assert connection.execute(f"SELECT sum(n) FROM {table}").fetchone() == (604001,)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT d FROM numbered")
    assert source.run("backup", "--to", saved, "--keep", 1).stderr == ""
