"""Views and functions that were made before a column was dropped or widened."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from analysts import add_analyst
from harness import wait_until


def schema(*measures):
    listed = ", ".join(f'"{measure}"' for measure in measures)
    return (
        f'table = "t"\nentity = "id integer"\nmeasures = [{listed}]\n[dimensions]\nd = ["d text"]'
    )


@pytest.mark.parametrize(
    ("measures", "options"), [(["x integer"], ["--drop", "w"]), (["x integer", "w bigint"], [])]
)
def test_views_stay_readable_under_a_mask(make_cluster, tmp_path, measures, options):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(schema("x integer", "w integer"))
    rows = "".join(f"{one},{'a' if one < 30 else 'b'},1,1\n" for one in range(32))
    (tmp_path / "facts.csv").write_text("id,d,x,w\n" + rows)
    cluster.load("t", "first", tmp_path / "facts.csv")
    connect = add_analyst(cluster, "guest", "t")
    cluster.run("policy add", "few", "--user", "guest", "--min-participants", 10)
    with connect() as session:
        session.execute("CREATE VIEW sums AS SELECT d, sum(x) FROM t GROUP BY 1")
        session.execute("CREATE VIEW facts AS SELECT d, x FROM t")
    (tmp_path / "t.toml").write_text(schema(*measures))
    cluster.run("alter", tmp_path / "t.toml", *options)
    with connect() as session:
        for sql in "TABLE sums", "SELECT d, sum(x) FROM facts GROUP BY 1":
            assert dict(session.execute(sql).fetchall()) == {"a": 30, "b": None}
        for sql in "TABLE facts", "SELECT count(k) FROM (SELECT NULL::int k FROM t) s":
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                session.execute(sql)


def test_an_array_of_rows_is_never_filled_by_place(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(schema("w integer", "x integer", "y integer"))
    (tmp_path / "facts.csv").write_text("id,d,w,x,y\n1,a,-1,1,100\n")
    cluster.load("t", "first", tmp_path / "facts.csv")
    with cluster.connect() as session:
        session.execute("""CREATE FUNCTION first_x() RETURNS int LANGUAGE plpgsql AS
            'DECLARE a t[]; BEGIN a := ARRAY(SELECT t FROM t); RETURN a[1].x; END'""")
        assert session.execute("SELECT first_x()").fetchone() == (1,)
        for measures, options in ([], ["--drop", "w"]), (["z integer"], []):
            (tmp_path / "t.toml").write_text(schema("x integer", "y integer", *measures))
            cluster.run("alter", tmp_path / "t.toml", *options)
        with pytest.raises(psycopg.errors.UndefinedTable, match="has lost a column"):
            session.execute("SELECT first_x()")
    assert cluster.query("SELECT first_x()") == [(1,)]


@pytest.fixture
def three_measures(make_cluster, tmp_path):
    """A cluster, and a function that drops w and adds z, so that x and y move up."""
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(schema("w integer", "x integer", "y integer"))
    (tmp_path / "facts.csv").write_text("id,d,w,x,y\n1,a,-1,1,100\n")
    cluster.load("t", "first", tmp_path / "facts.csv")

    def shift():
        for measures, options in ([], ["--drop", "w"]), (["z integer"], []):
            (tmp_path / "t.toml").write_text(schema("x integer", "y integer", *measures))
            cluster.run("alter", tmp_path / "t.toml", *options)

    return cluster, shift


def test_the_rows_of_an_earlier_view_are_never_filled_by_place(three_measures):
    cluster, shift = three_measures
    cluster.run("group add", "team")
    views = {
        "plain": "VIEW {} AS SELECT * FROM t",
        "nested": "VIEW {} AS SELECT * FROM plain",
        "united": "VIEW {} AS SELECT * FROM t UNION ALL SELECT * FROM plain",
        "stored": "MATERIALIZED VIEW {} AS SELECT * FROM t",
        "called": "VIEW {} AS SELECT * FROM all_rows()",
        "unpacked": "VIEW {} AS SELECT (one).* FROM (SELECT t AS one FROM t) s",
    }
    into = "DO $$DECLARE r {}; BEGIN {}; ASSERT r.x = 1, r.x; END$$"
    with cluster.connect() as session:
        session.execute("CREATE FUNCTION all_rows() RETURNS SETOF t BEGIN ATOMIC TABLE t; END")
        for name, definition in views.items():
            session.execute("CREATE " + definition.format(name))
        session.execute("""
            SELECT shellcube.share('plain', 'team');
            CREATE VIEW whole AS SELECT t FROM t;
            CREATE VIEW sound AS SELECT x, y FROM nested;
            CREATE FUNCTION in_sql() RETURNS SETOF plain LANGUAGE sql AS 'TABLE t'""")
        filling = [into.format(name, "SELECT * INTO r FROM t") for name in [*views, "team.plain"]]
        filling += [
            into.format("plain", "FOR r IN TABLE t LOOP END LOOP"),
            "DO $$DECLARE r whole; BEGIN SELECT t INTO r FROM t; ASSERT (r.t).x = 1; END$$",
            "DO $$BEGIN ASSERT (SELECT x FROM in_sql()) = 1; END$$",
        ]
        for sql in filling:
            session.execute(sql)
        shift()
        for sql in filling:
            with pytest.raises(psycopg.errors.UndefinedTable, match="has lost a column"):
                session.execute(sql)
        session.execute(into.format("sound", "SELECT * INTO r FROM sound"))


def test_a_procedure_that_outlasts_a_drop_fills_no_row_by_place(three_measures):
    cluster, shift = three_measures
    with cluster.connect() as session, cluster.connect() as gate, ThreadPoolExecutor() as pool:
        gate.execute("CREATE VIEW v AS TABLE t; SELECT pg_advisory_lock(1)")
        running = pool.submit(
            session.execute,
            """DO $$DECLARE r v; BEGIN
                 WHILE NOT pg_try_advisory_lock(1) LOOP PERFORM pg_sleep(0.01); COMMIT; END LOOP;
                 SELECT * INTO r FROM t;
                 ASSERT r.x = 1, r.x;
               END$$""",
        )
        try:
            sleeping = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
            wait_until(lambda: gate.execute(sleeping).rowcount)
            shift()
        finally:
            gate.execute("SELECT pg_advisory_unlock(1)")
        with pytest.raises(psycopg.errors.UndefinedTable, match="has lost a column"):
            running.result()


def test_an_earlier_barrier_view_is_still_pushed_down(three_measures):
    cluster, shift = three_measures
    with cluster.connect() as session:
        session.execute("""CREATE VIEW fenced WITH (security_barrier) AS TABLE t;
            CREATE VIEW some_rows WITH (security_barrier) AS SELECT d, x FROM t WHERE y > 100""")
        shift()
        assert session.execute("SELECT * FROM some_rows WHERE 1 / (x - 1) = 1").fetchall() == []
        session.execute("SET shellcube.max_streamed_rows = 0")
        for view, sums in ("fenced", [("a", 1)]), ("some_rows", []):
            assert session.execute(f"SELECT d, sum(x) FROM {view} GROUP BY 1").fetchall() == sums


def test_a_widened_column_stops_only_the_masked_statements_that_read_it(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(schema("x integer", "w integer"))
    connect = add_analyst(cluster, "guest", "t")
    cluster.run("policy add", "few", "--user", "guest", "--min-participants", 10)
    with connect() as session:
        session.execute("CREATE VIEW facts AS TABLE t")
    (tmp_path / "t.toml").write_text(schema("x integer", "w bigint"))
    cluster.run("alter", tmp_path / "t.toml")
    rows = "".join(f"{one},a,1,1\n" for one in range(30)) + f"30,b,1,{2**40}\n"
    (tmp_path / "facts.csv").write_text("id,d,x,w\n" + rows)
    cluster.load("t", "first", tmp_path / "facts.csv")
    with connect() as session:
        sums = session.execute("SELECT d, sum(x) FROM facts GROUP BY 1")
        assert dict(sums.fetchall()) == {"a": 30, "b": None}
        cohort = "SELECT count(*) FROM facts WHERE id IN (SELECT id FROM facts WHERE x > 0)"
        assert session.execute(cohort).fetchone() == (31,)
        for sql in "SELECT sum(w) FROM facts", "SELECT count(*) FROM facts WHERE x > 0 AND w > 0":
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="was widened"):
                session.execute(sql)
