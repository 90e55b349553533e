"""A restore of an earlier epoch takes analysts' derived tables as the latest backup has them."""

import psycopg
import pytest

from analysts import add_analyst
from backed_up import drop, load
from derived import on_nodes, rows
from harness import wait_until

NEWCOMER = 21


@pytest.fixture(scope="module")
def restored(make_module_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("backup")
    source = make_module_cluster(nodes=3, disks=1)
    first = load(source, "visits", "first", 1, 2, 3)
    analysts = {name: add_analyst(source, name, "visits") for name in ("ana", "bo")}
    with analysts["ana"]() as ana, analysts["bo"]() as bo:
        passwords = {"ana": ana.info.password, "bo": bo.info.password}
        for name in "grown", "private", "dropped", "edited":
            ana.execute(f"CREATE TABLE {name} AS SELECT id, n FROM visits")
        ana.execute("GRANT USAGE ON SCHEMA ana TO bo; GRANT SELECT ON private TO bo")
        source.run("backup", "--to", folder)

        load(source, "visits", "second", 4, 5)
        load(source, "labs", "first", 1, NEWCOMER)
        source.run("grant", "--user", "ana", "--table", "labs")
        ana.execute("INSERT INTO grown SELECT id, n FROM visits WHERE id > 3")
        ana.execute("REVOKE SELECT ON private FROM bo")
        ana.execute("DROP TABLE dropped")
        ana.execute("UPDATE edited SET n = 0")
        ana.execute("CREATE TABLE tested AS SELECT id, n FROM labs")
    source.run("backup", "--to", folder)
    source.run("withdraw", "--table", "visits", 4)
    source.run("withdraw", "--table", "labs", "--only", NEWCOMER)
    source.down()

    cluster = make_module_cluster(nodes=3, disks=1)
    cluster.run("restore", "--from", folder, "--epoch", first)
    cluster.run("user confirm")
    cluster.session = lambda user: cluster.connect(user=user, password=passwords[user])
    return cluster


def test_later_changes_stand(restored):
    with restored.session("ana") as ana:
        assert on_nodes(ana) == {"grown", "private", "tested"}
        assert rows(ana, "SELECT id FROM grown ORDER BY 1") == [(1,), (2,), (3,), (5,)]
        assert rows(ana, "SELECT sum(n) FROM edited") == [(0,)]


def test_a_later_revocation_stands(restored):
    with restored.session("bo") as bo, pytest.raises(psycopg.errors.InsufficientPrivilege):
        bo.execute("TABLE ana.private")


def test_a_withdrawal_reaches_a_table_whose_source_is_newer_than_the_epoch(restored):
    assert restored.query("SELECT id FROM ana.tested") == [(1,)]
    wait_until(lambda: restored.status()["purged"], 180)


def with_cohort(cluster):
    epoch = load(cluster, "visits", "first", 1, 7)
    with add_analyst(cluster, "ana", "visits")() as ana:
        ana.execute("CREATE TABLE cohort AS SELECT id AS person, n FROM visits")
        assert on_nodes(ana) == {"cohort"}
    return epoch


def test_a_table_that_the_cluster_keeps_loses_whom_the_backup_has_withdrawn(make_cluster, tmp_path):
    old, new = (make_cluster(nodes=3, disks=1) for _ in range(2))
    with_cohort(old)
    old.run("backup", "--to", tmp_path / "old")
    new.run("restore", "--from", tmp_path / "old")
    new.run("withdraw", "--table", "visits", 7)
    new.run("backup", "--to", tmp_path / "new")
    old.run("drop", "--table", "visits")
    old.run("restore", "--from", tmp_path / "new", "--rights", "backup")
    assert old.query("SELECT person FROM ana.cohort") == [(1,)]


def test_so_does_one_that_a_standby_keeps(make_cluster, tmp_path):
    old, new = (make_cluster(nodes=3, disks=1) for _ in range(2))
    with_cohort(old)
    old.run("backup", "--to", tmp_path / "old")
    new.run("restore", "--from", tmp_path / "old")
    new.run("backup", "--to", tmp_path / "new")
    old.run("drop", "--table", "visits")
    refresh = "restore", "--from", tmp_path / "new", "--rights", "backup", "--refresh"
    old.run(*refresh)
    new.run("withdraw", "--table", "visits", 7)
    new.run("backup", "--to", tmp_path / "new")
    old.run(*refresh)
    assert old.query("SELECT person FROM ana.cohort") == [(1,)]


def test_nobody_goes_who_has_left_only_one_source_or_a_namesake(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    for table in "visits", "labs", "scans":
        load(cluster, table, "first", 1, 7)
    for table in "visits", "scans":
        cluster.run("withdraw", "--table", table, "--only", 7)
    drop(cluster, "visits")
    load(cluster, "visits", "first", 1, 7)
    with add_analyst(cluster, "ana", "visits", "labs", "scans")() as ana:
        ana.execute("CREATE TABLE anew AS SELECT id FROM visits")
        ana.execute("CREATE TABLE mixed AS SELECT id FROM labs WHERE id = 7")
        ana.execute("INSERT INTO mixed SELECT id FROM scans")
        assert on_nodes(ana) == {"anew", "mixed"}
    cluster.run("backup", "--to", tmp_path)
    drop(cluster, "visits", "labs")
    cluster.run("restore", "--from", tmp_path, "--table", "labs")
    for table in "anew", "mixed":
        assert cluster.query(f"SELECT id FROM ana.{table} ORDER BY 1") == [(1,), (7,)]


def test_a_withdrawal_counts_though_the_backup_has_no_facts(make_cluster, tmp_path):
    old, new = (make_cluster(nodes=3, disks=1) for _ in range(2))
    with_cohort(old)
    old.run("drop", "--table", "visits")
    old.run("backup", "--to", tmp_path)
    load(old, "labs", "first", 1, 7)
    old.run("withdraw", "--table", "labs", 7)
    new.run("restore", "--from", tmp_path)
    assert new.query("SELECT person FROM ana.cohort") == [(1,)]
