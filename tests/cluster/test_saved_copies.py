"""A gateway's copy of an analyst's table has all of the cluster's rows and no others, or fails."""

import pytest

from analysts import add_analyst, add_table
from backed_up import drop, load
from saved_schemas import new_analyst, outcome, replace_gateway, two_gateways


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


def test_a_materialized_view_outlasts_its_fact_table(cluster):
    add_table(cluster, "labs")
    _, connect = new_analyst(cluster, "labs")
    with connect(0) as session:
        session.execute("""
            CREATE VIEW costs AS SELECT cost FROM labs;
            CREATE MATERIALIZED VIEW direct AS SELECT sum(cost) FROM labs;
            CREATE MATERIALIZED VIEW by_view AS SELECT max(cost) FROM costs;
            CREATE MATERIALIZED VIEW indexed AS SELECT min(cost) FROM labs""")
        drop(cluster, "labs")
        session.execute("CREATE INDEX ON indexed (min)")  # Its text is written again.
    replace_gateway(cluster, 1)
    for gateway in 0, 1:
        with connect(gateway) as session:
            assert outcome(session, "SELECT * FROM direct, by_view, indexed") == [(3, 2, 1)]
            assert outcome(session, "TABLE costs") == "42P01"
            assert outcome(session, "REFRESH MATERIALIZED VIEW direct") == "42P01"
            assert outcome(session, "TABLE shellcube.unmade") == []


def test_a_parent_that_lacks_a_child_refuses_readers(cluster):
    with cluster.connect(0) as administrator:
        administrator.execute("CREATE DOMAIN public.only_here AS int")
    _, connect = new_analyst(cluster)
    with connect(0) as first, connect(1) as second:
        first.execute("CREATE TABLE parent AS SELECT 1 AS n; CREATE TABLE other AS SELECT 3")
        first.execute("""CREATE TABLE child (m only_here) INHERITS (parent);
                         INSERT INTO child VALUES (2)""")
        assert outcome(first, "SELECT count(*) FROM parent") == [(2,)]
        assert outcome(second, "SELECT count(*) FROM parent") == "55000"
        assert outcome(second, "DELETE FROM parent") == "55000"
        assert outcome(second, "TABLE other") == [(3,)]
        first.execute("ALTER TABLE child DROP m")
        assert outcome(second, "SELECT count(*) FROM parent") == [(2,)]


def test_a_parent_that_cannot_attach_a_partition_refuses_readers(cluster):
    for gateway in 0, 1:
        with cluster.connect(gateway) as administrator:
            administrator.execute(
                f"CREATE FUNCTION public.bucket(n int) RETURNS int IMMUTABLE RETURN n + {gateway}"
            )
    _, connect = new_analyst(cluster)
    with connect(0) as first, connect(1) as second:
        first.execute("""
            CREATE TABLE "All" (n int) PARTITION BY RANGE (n);
            CREATE TABLE low PARTITION OF "All" FOR VALUES FROM (0) TO (9)
              PARTITION BY LIST (bucket(n));
            CREATE TABLE one PARTITION OF low FOR VALUES IN (1);
            INSERT INTO "All" VALUES (1)""")
        assert outcome(second, "TABLE one") == [(1,)]
        assert outcome(second, "TABLE low") == "55000"
        assert outcome(second, 'TABLE "All"') == "55000"
        first.execute("DROP TABLE one")
        assert outcome(second, 'TABLE "All"') == []


def test_a_copy_of_the_same_history_is_not_refilled(cluster):
    _, connect = new_analyst(cluster)
    with connect(0) as first, connect(1) as second:
        first.execute("CREATE TABLE t AS SELECT n, 'a' AS word FROM generate_series(1, 9) n")
        before = outcome(second, "SELECT xmin::text FROM t WHERE n = 1")
        first.execute("INSERT INTO t VALUES (10, NULL), (11, '')")
        second.execute("DELETE FROM t WHERE n = 2")
        first.execute("UPDATE t SET word = 'b' WHERE n = 10")
        assert outcome(second, "SELECT count(*), max(word) FROM t") == [(10, "b")]
        assert outcome(second, "SELECT xmin::text FROM t WHERE n = 1") == before


def test_a_standby_that_was_ahead_takes_the_other_historys_rows(make_cluster, tmp_path):
    source, ahead, promoted = (make_cluster(nodes=3, disks=1) for _ in range(3))
    old, new = tmp_path / "old", tmp_path / "new"
    tables = "longer", "as_long", "shorter"
    load(source, "visits", "first", 1)
    with add_analyst(source, "ana")() as ana:
        login = {"user": "ana", "password": ana.info.password}
        for table in tables:
            ana.execute(f"CREATE TABLE {table} AS SELECT 0 AS n")
        source.run("backup", "--to", old)
        promoted.run("restore", "--from", old, "--refresh")
        for table in tables:
            ana.execute(f"INSERT INTO {table} VALUES (-1), (-2)")
    source.run("backup", "--to", old)
    ahead.run("restore", "--from", old, "--refresh")
    source.down()

    promoted.run("user confirm")
    promoted.run("promote")
    with promoted.connect(**login) as ana:
        for table, count in zip(tables, (3, 2, 1), strict=True):
            ana.execute(f"INSERT INTO {table} SELECT generate_series(1, {count})")
    promoted.run("backup", "--to", new)
    ahead.run("promote")
    drop(ahead, "visits")
    ahead.run("restore", "--from", new, "--refresh", "--rights", "backup")
    ahead.run("user confirm")
    with ahead.connect(**login) as ana:
        found = [outcome(ana, f"SELECT array_agg(n ORDER BY n) FROM {table}") for table in tables]
    assert found == [[([0, 1, 2, 3],)], [([0, 1, 2],)], [([0, 1],)]]
