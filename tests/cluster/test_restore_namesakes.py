"""A restore tells a namesake from the thing itself."""

import time

import psycopg
import pytest

from analysts import add_analyst
from backed_up import SCHEMA, drop, facts, load, people
from harness import Cluster
from needs import each_release

IGNORE = "--doubtful-withdrawals", "ignore"


def share(cluster, name):
    with cluster.connect() as session:
        session.execute(f"CREATE TABLE {name} AS SELECT id FROM visits")
        session.execute(f"SELECT shellcube.share('{name}', 'cardio')")


def test_a_group_gets_nothing_by_the_name_of_a_backups_user(make_cluster, tmp_path):
    source, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(source, "visits", "one", 1, 2)
    for name in "audit", "ana":
        source.run("user add", name)
    source.run("group add", "cardio", "audit", "ana")
    source.run("grant", "--group", "cardio", "--table", "visits")
    source.run("backup", "--to", tmp_path)

    stranger = add_analyst(target, "stranger")
    target.run("group add", "audit", "stranger")
    assert "--rights" in target.refusal("restore", "--from", tmp_path)
    target.run("restore", "--from", tmp_path, "--rights", "cluster")
    with stranger() as session, pytest.raises(psycopg.errors.InsufficientPrivilege):
        session.execute("SELECT count(*) FROM visits")
    drop(target, "visits")
    target.run("restore", "--from", tmp_path, "--rights", "backup")
    target.run("user confirm")
    with pytest.raises(psycopg.OperationalError, match="stranger"):
        stranger()
    password = target.run("user password", "ana").stdout.strip()
    with target.connect(user="ana", password=password) as session:
        assert session.execute("SELECT count(*) FROM visits").fetchall() == [(2,)]


def test_a_batch_that_was_loaded_again_and_retracted_is_listed(make_cluster, tmp_path):
    source, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    monday = load(source, "visits", "monday", 1)
    source.run("backup", "--to", tmp_path)
    tuesday = load(source, "visits", "tuesday", 2)
    source.run("backup", "--to", tmp_path)
    drop(source, "visits")
    source.run("restore", "--from", tmp_path, "--epoch", monday)
    source.load("visits", "tuesday", facts(source, 2))
    source.run("retract", "--table", "visits", "--batch", "tuesday")
    source.run("backup", "--to", tmp_path)

    told = target.refusal("restore", "--from", tmp_path, "--epoch", tuesday)
    assert "batch tuesday of visits was retracted" in told


@pytest.mark.parametrize("options", [[], ["--only"]])
def test_a_trial_takes_nobody_from_a_shared_cohort(make_cluster, tmp_path, options):
    source, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(target, "trial", "one", 2, 99)
    target.run("withdraw", "--table", "trial", *options, 2)
    drop(target, "trial")
    load(source, "visits", "one", 1, 2, 3)
    source.run("group add", "cardio")
    share(source, "treated")
    source.run("backup", "--to", tmp_path)

    target.run("restore", "--from", tmp_path, *([] if options else IGNORE))
    share(target, "later")
    for table in "visits", "cardio.treated", "cardio.later":
        assert people(target, table) == [1, 2, 3]

    drop(target, "visits")
    target.run("restore", "--from", tmp_path, "--rights", "cluster")
    assert people(target, "cardio.treated") == [1, 2, 3]
    drop(target, "visits")
    load(target, "next", "one", 1)
    time.sleep(3)  # For the controller, which is to do nothing.
    assert people(target, "cardio.treated") == [1, 2, 3]


def test_another_clusters_withdrawal_of_a_text_id_reaches_the_integer(make_cluster, tmp_path):
    source, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(source, "visits", "one", 1, 2)
    source.run("backup", "--to", tmp_path)
    target.create(SCHEMA.format("visits").replace("bigint", "text"))
    target.run("withdraw", "--table", "visits", "--allow-unknown", 1, 77)
    drop(target, "visits")
    assert "--doubtful-withdrawals" in target.refusal("restore", "--from", tmp_path)
    target.run("restore", "--from", tmp_path, "--doubtful-withdrawals", "apply")
    assert people(target, "visits") == [2]

    # Only a later backup has the other's facts.
    load(source, "visits", "two", 3, 77)
    source.run("backup", "--to", tmp_path)
    drop(target, "visits")
    target.run("restore", "--from", tmp_path, "--doubtful-withdrawals", "apply")
    assert people(target, "visits") == [2, 3]


def test_a_batch_that_was_loaded_after_its_retraction_is_restored(make_cluster, tmp_path):
    main, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(main, "visits", "one", 1)
    main.run("backup", "--to", tmp_path / "monday")
    load(main, "visits", "two", 2)
    main.run("retract", "--table", "visits", "--batch", "two")
    standby.run("restore", "--from", tmp_path / "monday")
    load(standby, "visits", "two", 2)
    standby.run("backup", "--to", tmp_path / "tuesday")

    drop(main, "visits")
    restore = "restore", "--from", tmp_path / "tuesday"
    assert "batch two of visits was retracted" in main.refusal(*restore)
    main.run(*restore, "--as-it-was")
    assert people(main, "visits") == [1, 2]

    # One that the standby had loaded before its retraction is listed alike.
    for cluster in main, standby:
        load(cluster, "visits", "three", 3)
    main.run("retract", "--table", "visits", "--batch", "three")
    standby.run("backup", "--to", tmp_path / "tuesday")
    drop(main, "visits")
    assert "batch three of visits was retracted" in main.refusal(*restore)


def test_another_studys_restore_leaves_the_clusters_own_withdrawals(make_cluster, tmp_path):
    cluster, other = (make_cluster(nodes=3, disks=1) for _ in range(2))
    for table in "visits", "labs":
        load(cluster, table, "one", 1, 2)
    cluster.run("backup", "--to", tmp_path / "study")
    drop(cluster, "labs")
    cluster.run("withdraw", "--table", "visits", 2)
    drop(cluster, "visits")
    load(other, "pilot", "one", 1, 2)
    other.run("backup", "--to", tmp_path / "pilot")
    cluster.run("restore", "--from", tmp_path / "pilot", *IGNORE)
    drop(cluster, "pilot")

    cluster.run("group add", "cardio")
    with cluster.connect() as session:
        session.execute("CREATE TABLE stale AS SELECT generate_series(1, 2)::bigint AS id")
        session.execute("SELECT shellcube.share('stale', 'cardio')")
    assert people(cluster, "cardio.stale") == [1]

    cluster.create(SCHEMA.format("later"))
    batch = ["--table", "later", "--batch", "one", facts(cluster, 2)]
    assert "withdrawn" in cluster.refusal("load", *batch)
    drop(cluster, "later")
    cluster.run("restore", "--from", tmp_path / "study")
    assert (people(cluster, "visits"), people(cluster, "labs")) == ([1], [1])


def test_a_trial_after_the_backup_takes_nobody_from_a_shared_cohort(make_cluster, tmp_path):
    source, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(source, "visits", "one", 1, 2, 3)
    source.run("group add", "cardio")
    share(source, "treated")
    source.run("backup", "--to", tmp_path)
    load(target, "trial", "one", 2, 99)
    target.run("withdraw", "--table", "trial", "--only", 2)
    drop(target, "trial")

    target.run("restore", "--from", tmp_path)
    assert people(target, "cardio.treated") == [1, 2, 3]
    target.run("withdraw", "--table", "visits", "--only", 2)
    assert people(target, "cardio.treated") == [1, 3]


def test_a_missing_tables_cohort_keeps_those_who_left_only_another(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    before_trial = load(cluster, "visits", "one", 1, 2, 3)
    cluster.run("backup", "--to", tmp_path)
    load(cluster, "trial", "one", 1, 2, 3)
    cluster.run("group add", "cardio")
    share(cluster, "of_both")
    with cluster.connect() as session:
        session.execute("CREATE TABLE arms AS SELECT id FROM trial")
        session.execute("""SELECT shellcube.share('arms', 'cardio', ids => '{"id": "trial"}')""")
    cluster.run("withdraw", "--table", "visits", "--only", 2)
    cluster.run("backup", "--to", tmp_path)
    cluster.run("withdraw", "--table", "visits", 3)
    drop(cluster, "visits", "trial")
    cluster.run("restore", "--from", tmp_path, "--epoch", before_trial, "--rights", "backup")
    assert people(cluster, "cardio.arms") == people(cluster, "cardio.of_both") == [1, 2]


@each_release
def test_an_earlier_releases_empty_table_keeps_its_grants(release, make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    old = Cluster(cluster.folder, release / "bin/shellcube")
    old.up("--nodes", 3, "--disks", 1, "--threads", 1, "--memory-mib", 256)
    old.create(SCHEMA.format("scans"))
    epoch = load(old, "visits", "one", 1)
    old.down()
    cluster.up()
    cluster.run("backup", "--to", tmp_path)
    drop(cluster, "scans", "visits")
    cluster.run("restore", "--from", tmp_path)
    load(cluster, "scans", "one", 1)
    add_analyst(cluster, "ana", "scans", "visits")
    cluster.run("backup", "--to", tmp_path)
    cluster.down()

    new = make_cluster(nodes=3, disks=1)
    new.run("restore", "--from", tmp_path, "--epoch", epoch)
    assert new.run("user list").stdout == "ana: scans, visits\n"
