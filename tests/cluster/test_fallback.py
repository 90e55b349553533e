"""However a statement's rows are read, it fails only where PostgreSQL's own plan does."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from test_lost_rights import wire

from harness import wait_until
from twin_tables import EACH, PEOPLE, add_twins, alike, outcome

# The last group fails, and a sorted plan reaches it last.
GROUPS = "SELECT days, sum(100 / (4 - days)) FROM visits GROUP BY days ORDER BY days"
FIRST = f"{GROUPS} LIMIT 3"
# More rows than are held back come before the failure.
LATE = f"SELECT n, 0 FROM generate_series(1, 20000) n UNION ALL ({FIRST})"
FUNCTION = "CREATE FUNCTION pg_temp.f(OUT a int, OUT b bigint) RETURNS"
WAYS = {
    "cursor": [f"DECLARE c NO SCROLL CURSOR FOR {FIRST}", "FETCH c", "FETCH 5 c", "CLOSE c"],
    "scrolling": [
        f"DECLARE c SCROLL CURSOR FOR {FIRST}",
        *("FETCH 2 c", "FETCH PRIOR c", "FETCH LAST c", "MOVE ABSOLUTE 0 c", "FETCH ALL c"),
    ],
    "held": [f"DECLARE c SCROLL CURSOR WITH HOLD FOR {FIRST}", "COMMIT", "FETCH ALL c"],
    "held once begun": [
        f"DECLARE c CURSOR WITH HOLD FOR {FIRST}",
        "FETCH c",
        "COMMIT",
        "FETCH 5 c",
    ],
    "savepoints": [
        *("SAVEPOINT a", f"DECLARE c CURSOR FOR {FIRST}", "SAVEPOINT b", "FETCH c"),
        *("ROLLBACK TO b", "RELEASE a", "FETCH c"),
    ],
    "a true error": [f"DECLARE c CURSOR FOR {GROUPS}", "FETCH 3 c", "FETCH 3 c", "ROLLBACK"],
    "a later fetch": [f"DECLARE c CURSOR FOR {LATE}", "FETCH 7 c", "MOVE 19992 c", "FETCH 3 c"],
    "scrolled back": [
        f"DECLARE c SCROLL CURSOR FOR {LATE}",
        *("FETCH 7 c", "FETCH BACKWARD 3 c", "MOVE ABSOLUTE 19999 c", "MOVE BACKWARD 4 c"),
        *("FETCH 7 c", "FETCH BACKWARD 3 c", "FETCH FIRST c"),
    ],
    "rewound to be held": [
        f"DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT 0, 0 UNION ALL ({FIRST})",
        *("FETCH c", "COMMIT", "FETCH ALL c"),
    ],
    "a long fetch": [f"DECLARE c CURSOR FOR {LATE}", "FETCH 20001 c", "FETCH ALL c"],
    "a long answer": [LATE],
    "a new table": [f"CREATE TEMP TABLE t AS {LATE}", "TABLE t"],
    "current of": [
        "CREATE TEMP TABLE own AS SELECT generate_series(1, 3) n",
        f"DECLARE c CURSOR FOR SELECT n, (SELECT max(sum) FROM ({FIRST}) s) FROM own",
        *("FETCH 2 c", "DELETE FROM own WHERE CURRENT OF c", "FETCH FIRST c", "TABLE own"),
    ],
    "function": [f"{FUNCTION} record LANGUAGE sql AS '{FIRST}'", "SELECT pg_temp.f()"],
    "function of rows": [
        f"{FUNCTION} SETOF record LANGUAGE sql AS '{FIRST}'",
        "SELECT pg_temp.f()",
    ],
    "loop": [
        f"""{FUNCTION} SETOF record LANGUAGE plpgsql
            AS 'BEGIN FOR a, b IN {FIRST} LOOP RETURN NEXT; END LOOP; END'""",
        "SELECT pg_temp.f()",
    ],
    "explain": [f"DO 'BEGIN EXECUTE ''EXPLAIN ANALYZE {FIRST}''; END'"],
}


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("way", WAYS)
def test_no_error_comes_from_a_group_that_is_never_read(facts, way):
    def steps(session):
        warnings = []  # As of resources that have leaked.
        session.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        session.execute("SET enable_hashagg = off; SET work_mem = 64; BEGIN")
        return [outcome(session, sql) for sql in [*WAYS[way], "COMMIT"]], warnings

    errors = [one for one in alike(facts, steps)[0] if isinstance(one, str)]
    assert errors == ["22012"] * (way == "a true error")


@pytest.mark.parametrize(
    "first", ["nextval('drawn')", "length(current_setting('application_name'))"]
)
def test_rows_that_would_not_come_again_leave_the_first_error(facts, first):
    with facts.connect(options="-c enable_hashagg=off") as session:
        session.execute(f"""
            CREATE TEMP SEQUENCE drawn; BEGIN;
            DECLARE c CURSOR FOR SELECT {first}, 0 UNION ALL ({FIRST});
            FETCH c; SET application_name = changed; SAVEPOINT fetched""")
        assert outcome(session, "FETCH c") == "22012"
        session.execute("ROLLBACK TO fetched")
        assert outcome(session, "SELECT last_value FROM drawn") == [(1,)]


@pytest.mark.parametrize(
    ("weight", "change", "wanted"),
    [
        (
            "(SELECT sum(w) FROM parts)",
            "ALTER TABLE parts ATTACH PARTITION two FOR VALUES IN (2)",
            "22012",
        ),
        (
            "weight()",
            "CREATE OR REPLACE FUNCTION weight() RETURNS int STABLE RETURN 7",
            [(1, 0)] * 3,
        ),
    ],
)
@pytest.mark.parametrize(("kind", "count"), [("", 1), ("NO SCROLL", 3), ("NO SCROLL", "ALL")])
def test_a_cursor_takes_up_no_later_definition(facts, weight, change, wanted, kind, count):
    if count == 1 and wanted != "22012":
        wanted = wanted[:1]
    with facts.connect() as other, facts.connect(options="-c enable_hashagg=off") as session:
        other.execute("""
            DROP TABLE IF EXISTS parts, two; CREATE TABLE two AS SELECT 2 w;
            CREATE TABLE parts (w int) PARTITION BY LIST (w);
            CREATE OR REPLACE FUNCTION weight() RETURNS int STABLE RETURN 1""")
        sql = f"SELECT {weight}, 0 * sum FROM ({FIRST}) s"
        session.execute(f"BEGIN; DECLARE c {kind} CURSOR FOR {sql}")
        other.execute(change)
        assert outcome(session, f"FETCH {count} c") == wanted


PARTS = """CREATE TEMP TABLE parts (w int) PARTITION BY LIST (w);
    CREATE TEMP TABLE one PARTITION OF parts FOR VALUES IN (1);
    CREATE TEMP TABLE two PARTITION OF parts FOR VALUES IN (2);
    INSERT INTO parts VALUES (1), (2); CREATE TEMP TABLE lone AS SELECT 1 w"""


@pytest.mark.parametrize(
    "weight",
    [
        "(SELECT sum(w) FROM parts WHERE w = %s)",
        "(SELECT sum(abs(w)) FROM parts WHERE w = %s AND pg_temp.yes())",
        "CASE %s WHEN 1 THEN 1 ELSE (SELECT sum(w) FROM lone) END",
    ],
)
@pytest.mark.parametrize("count", [3, "ALL"])
def test_a_cursor_falls_back_though_a_parameter_pruned_a_table(facts, weight, count):
    with facts.connect(options="-c enable_hashagg=off") as session:
        session.execute(
            f"{PARTS}; CREATE FUNCTION pg_temp.yes() RETURNS bool STABLE RETURN true; BEGIN"
        )
        sql = f"SELECT {weight}, 0 * sum FROM ({FIRST}) s"
        session.execute(f"DECLARE c NO SCROLL CURSOR FOR {sql}", [1])
        assert outcome(session, f"FETCH {count} c") == [(1, 0)] * 3


DETACH = "ALTER TABLE parts DETACH PARTITION two"


@pytest.mark.parametrize("call", ["true", "pg_temp.yes()"])
@pytest.mark.parametrize(
    "change",
    [
        DETACH,
        f"{DETACH}; ALTER TABLE old ATTACH PARTITION two FOR VALUES IN (2)",
        f"{DETACH}; ALTER TABLE parts ATTACH PARTITION two FOR VALUES IN (0, 2)",
        "ALTER TABLE old ATTACH PARTITION lone FOR VALUES IN (1)",
    ],
)
def test_a_cursor_follows_no_partition_that_is_moved_later(facts, call, change):
    with facts.connect(options="-c enable_hashagg=off") as session:
        session.execute(f"""{PARTS}; CREATE TEMP TABLE old (w int) PARTITION BY LIST (w);
            CREATE FUNCTION pg_temp.yes() RETURNS bool STABLE RETURN true; BEGIN;
            DECLARE c CURSOR FOR SELECT (SELECT sum(w) FROM parts WHERE {call}),
              (SELECT sum(w) FROM old), (TABLE lone), 0 * sum FROM ({FIRST}) s; {change}""")
        assert outcome(session, "FETCH c") == "22012"


def fetch_after_a_value_gets_its_partition(session):
    session.execute("""CREATE TEMP TABLE spread (w int) PARTITION BY LIST (w);
        CREATE TEMP TABLE rest PARTITION OF spread DEFAULT; INSERT INTO spread VALUES (7);
        CREATE TEMP TABLE one PARTITION OF spread FOR VALUES IN (1);
        CREATE FUNCTION pg_temp.seven() RETURNS int STABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN 7; END';
        SET enable_hashagg = off; BEGIN""")
    count = "SELECT count(*) FROM spread WHERE w = %s AND pg_temp.seven() = 7"
    session.execute(f"DECLARE c CURSOR FOR SELECT ({count}), 0 * sum FROM ({FIRST}) s", [7])
    session.execute("""CREATE TEMP TABLE seven AS TABLE rest; DELETE FROM rest;
        ALTER TABLE spread ATTACH PARTITION seven FOR VALUES IN (7)""")
    return outcome(session, "FETCH c")


def test_a_cursor_loses_no_row_that_leaves_a_default_partition(facts):
    with facts.connect() as session:
        assert fetch_after_a_value_gets_its_partition(session) in ([(1, 0)], "22012")


@pytest.mark.xfail(strict=True, raises=ZeroDivisionError, reason="cursor-and-its-partitions.md")
def test_a_cursor_falls_back_after_a_partition_is_attached(facts):
    with facts.connect() as session:
        if fetch_after_a_value_gets_its_partition(session) == "22012":
            raise ZeroDivisionError


@pytest.mark.parametrize(
    ("value", "groups", "change"),
    [
        ("pg_temp.one()", FIRST, "DROP FUNCTION pg_temp.one"),
        ("days::pg_temp.free", FIRST, "ALTER DOMAIN pg_temp.free ADD CHECK (VALUE > 5)"),
        (
            "sum::pg_temp.bound",
            "SELECT days, sum(id) FROM visits GROUP BY 1 ORDER BY 1",
            "ALTER DOMAIN pg_temp.bound ADD CHECK (VALUE = 5)",
        ),
    ],
    ids=["function", "domain", "checked domain"],
)
@pytest.mark.parametrize("count", [3, "ALL"])
def test_a_cursor_outlasts_what_it_was_declared_with(facts, value, groups, change, count):
    def steps(session):
        session.execute(f"""SET enable_hashagg = off; BEGIN;
            CREATE FUNCTION pg_temp.one() RETURNS int IMMUTABLE RETURN 1;
            CREATE DOMAIN pg_temp.free AS int; CREATE DOMAIN pg_temp.bound AS int CHECK (VALUE > 0);
            DECLARE c NO SCROLL CURSOR FOR SELECT {value}, sum FROM ({groups}) s; {change}""")
        return outcome(session, f"FETCH {count} c")

    assert isinstance(alike(facts, steps), list)


DEFINITIONS = """CREATE SCHEMA own; CREATE SCHEMA other; SET LOCAL search_path = own, public;
    CREATE VIEW one AS SELECT 1 n; SET LOCAL TIME ZONE UTC;
    CREATE FUNCTION zoned() RETURNS int IMMUTABLE RETURN extract(hour FROM to_timestamp(3600));
    CREATE FUNCTION inlined() RETURNS int STABLE RETURN 1;
    CREATE FUNCTION other.inlined() RETURNS int STABLE RETURN 7;
    CREATE FUNCTION folded() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT inlined()';
    CREATE FUNCTION viewed() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE one'"""
REPLACE = "CREATE OR REPLACE FUNCTION inlined() RETURNS int STABLE RETURN 7"


@pytest.mark.parametrize(
    ("call", "change"),
    [
        ("inlined()", REPLACE),
        ("folded()", REPLACE),
        ("folded()", "SET search_path = other, public"),
        ("folded()", "ALTER SCHEMA own RENAME TO former; ALTER SCHEMA other RENAME TO own"),
        ("zoned()", "SET TIME ZONE 'Asia/Tokyo'"),
        ("(SELECT * FROM viewed())", "CREATE OR REPLACE VIEW one AS SELECT 7 n"),
        ("inlined()", "CREATE TEMP TABLE unrelated ()"),
        ("inlined()", "DELETE FROM plain.visits WHERE id = 0"),
        ("1", REPLACE),
    ],
)
def test_a_cursor_takes_up_no_change_of_its_own_transaction(facts, call, change):
    with facts.connect(options="-c enable_hashagg=off") as session:
        session.execute(f"""BEGIN; {DEFINITIONS};
            DECLARE c CURSOR FOR SELECT {call}, days * sum FROM ({FIRST}) s; {change}""")
        got = outcome(session, "FETCH c")
        session.execute("ROLLBACK")
        assert got == [(1, 0)]


def test_a_cursor_folds_no_function_that_another_has_replaced(facts):
    define = "CREATE OR REPLACE FUNCTION fixed() RETURNS int IMMUTABLE RETURN"
    with facts.connect() as other, facts.connect(options="-c enable_hashagg=off") as session:
        other.execute(f"{define} 1")
        session.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT fixed(), 0 * sum FROM ({FIRST}) s")
        other.execute(f"{define} 7")
        assert outcome(session, "FETCH c") == [(1, 0)]


def test_a_scrolling_cursor_keeps_each_row_in_its_place(facts):
    # The second plan has the first one's rows in the opposite order.
    rows = "SELECT n, 0 FROM generate_series(1, 4) n ORDER BY n * current_setting('my.sign')::int"
    with facts.connect(options="-c enable_hashagg=off -c my.sign=1") as session:
        session.execute(f"""BEGIN; DECLARE c SCROLL CURSOR FOR ({rows}) UNION ALL ({FIRST});
            FETCH 4 c; MOVE BACKWARD 2 c; SET my.sign = -1""")
        assert outcome(session, "FETCH ALL c") == "22012"


def test_a_fetch_size_outlasts_a_look_up_that_gains_repeated_keys(facts):
    def load(batch, rows):
        (path := facts.folder / "classes.csv").write_text(f"class,code,weight\n{rows}")
        facts.load("classes", batch, path)

    facts.create("""table = "classes"
        measures = ["weight integer"]
        [dimensions]
        place = ["class text", "code text"]""")
    load("first", "".join(f"all,{n}x,1\n" for n in range(20)))
    join = "SELECT class, sum(id * weight) n FROM visits JOIN classes USING (code) GROUP BY 1"
    prepare = f"BEGIN; PREPARE q AS SELECT (SELECT sum(n) FROM ({join}) j) + (SELECT gated())"
    with facts.connect() as gate, ThreadPoolExecutor() as pool:
        gate.execute("""SELECT pg_advisory_lock(1);
            CREATE FUNCTION gated() RETURNS int IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 0; END'""")
        with wire(facts.connect, prepare) as execute:
            answer = pool.submit(execute, b"", 100, b"q")
            wait_until(lambda: facts.query("SELECT FROM pg_locks WHERE NOT granted"))
            load("second", "other,1x,0\n")
            gate.execute("SELECT pg_advisory_unlock(1)")
            assert answer.result() == [str(EACH * sum(range(PEOPLE)))]
