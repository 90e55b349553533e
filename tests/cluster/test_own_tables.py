"""A join to an analyst's own table follows it as a join of two ordinary tables would."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from analysts import add_analyst
from twin_tables import add_twins, alike, await_lock_wait, dropping, outcome

LARGE = "FROM generate_series(0, 59999) g"  # Over 1 MiB, so that the gateway keeps its rows.
ARMS = "SELECT arm, count(*) FROM visits JOIN cohort USING (id) GROUP BY 1 ORDER BY 1"
PARTITIONED = """
    CREATE {0} TABLE cohort (id int8, arm int) PARTITION BY LIST (arm);
    CREATE {0} TABLE arm0 PARTITION OF cohort FOR VALUES IN (0);
    CREATE {0} TABLE arm1 PARTITION OF cohort FOR VALUES IN (1);
    INSERT INTO cohort SELECT g, g % 2 FROM generate_series(0, 899) g"""


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


def test_truncating_a_table_of_the_same_transaction_shows(facts):
    def steps(session):
        session.execute("BEGIN;" + PARTITIONED.format("TEMP"))
        before = outcome(session, ARMS)
        session.execute("TRUNCATE arm0")
        return before, outcome(session, ARMS)

    before, after = alike(facts, steps)
    assert after == before[1:]


@pytest.mark.parametrize("prepare", [False, True])
def test_a_join_waits_for_a_partition_that_is_being_refreshed(facts, prepare):
    with (
        dropping(facts, "TABLE cohort"),
        facts.connect() as writer,
        facts.connect() as reader,
        ThreadPoolExecutor() as pool,
    ):
        writer.execute(PARTITIONED.format(""))
        expected = outcome(reader, ARMS, prepare=prepare)
        with writer.transaction():
            writer.execute("TRUNCATE arm0; INSERT INTO arm0 SELECT generate_series(0, 899, 2), 0")
            reading = pool.submit(outcome, reader, ARMS, prepare=prepare)
            await_lock_wait(facts, reader)
        assert reading.result() == expected and len(expected) == 2


@pytest.mark.parametrize(
    ("making", "change"),
    [
        (f"CREATE TEMP TABLE cohort AS SELECT g::int8 id, g % 2 arm {LARGE}", "TRUNCATE cohort"),
        (PARTITIONED.format("TEMP"), "TRUNCATE arm0"),
        (PARTITIONED.format("TEMP"), "ALTER TABLE cohort ALTER id TYPE int4"),
    ],
)
def test_a_table_cannot_be_rewritten_under_an_open_cursor(facts, making, change):
    def steps(session):
        session.execute(making)
        session.execute(f"BEGIN; DECLARE c CURSOR FOR {ARMS}")
        return outcome(session, change)

    assert alike(facts, steps) == "55006"


@pytest.mark.parametrize(
    ("value", "change"),
    [
        ("xmlelement(name seen, seen)::text", "SET TimeZone = 'Asia/Tokyo'"),
        ("JSON_VALUE(form, '$.signed' RETURNING date)", "SET DateStyle = 'ISO, DMY'"),
        ("textin(byteaout(bytes))", "SET bytea_output = escape"),
        ("dose", "ALTER TYPE pg_temp.dose DROP ATTRIBUTE mg"),
    ],
)
def test_kept_rows_follow_settings_and_types(facts, value, change):
    sql = f"""SELECT v::text, count(*), count(days) FROM (SELECT id, {value} AS v FROM cohort) c
              LEFT JOIN visits USING (id) GROUP BY c.v ORDER BY 1"""

    def steps(session):
        session.execute(f"""SET DateStyle = 'ISO, MDY';
            CREATE TYPE pg_temp.dose AS (drug text, mg int);
            CREATE TEMP TABLE cohort AS SELECT g::int8 id, timestamptz '2026-01-01 00:30+00' seen,
              jsonb '{{"signed": "01/03/2026"}}' form, bytea 'a' bytes,
              ('aspirin', g % 3)::pg_temp.dose dose {LARGE}""")
        before = session.execute(sql).fetchall()
        session.execute(change)
        return before, session.execute(sql).fetchall()

    before, after = alike(facts, steps)
    assert before != after


def test_a_kept_plan_follows_a_key_that_has_begun_to_repeat(facts):
    def steps(session):
        session.execute("""SET shellcube.max_streamed_rows = 100;
            CREATE TEMP TABLE weights AS
              SELECT g || 'x' code, g weight FROM generate_series(0, 5) g;
            CREATE FUNCTION pg_temp.sums() RETURNS SETOF int8 LANGUAGE plpgsql AS $$
            DECLARE n int8; BEGIN FOR i IN 1..3 LOOP
              SELECT sum(days * weight) INTO n FROM visits JOIN weights USING (code);
              RETURN NEXT n; INSERT INTO weights VALUES ('1x', 9);
            END LOOP; END $$""")
        return session.execute("SELECT pg_temp.sums()").fetchall()

    assert len(set(alike(facts, steps))) == 3


def test_a_kept_plan_follows_a_table_that_has_grown(facts):
    hashes = ", ".join(f"hashint8extended(g, {seed}) / 16" for seed in range(4))
    fill = f"INSERT INTO cohort SELECT g, g % 5, {hashes} FROM generate_series({{}}, {{}}) g"

    def steps(session):
        session.execute("""
            CREATE TEMP TABLE cohort (id int8, least int, a int8, b int8, c int8, d int8);
            CREATE FUNCTION pg_temp.report() RETURNS int8 LANGUAGE plpgsql AS $$ DECLARE n int8;
            BEGIN SELECT count(*) FILTER (WHERE a + b > c + d) INTO n FROM cohort
              LEFT JOIN visits v ON v.id = cohort.id AND days > cohort.least; RETURN n; END $$""")
        session.execute(fill.format(1, 100))
        trial = session.execute("SELECT pg_temp.report()").fetchall()
        session.execute(fill.format(101, 1_500_000) + "; SET shellcube.max_streamed_rows = 100")
        return trial, session.execute("SELECT pg_temp.report()").fetchall()

    alike(facts, steps)


@pytest.mark.parametrize(
    "rows",
    [
        "visits JOIN (SELECT * FROM added WHERE id > 1) c USING (code)",
        "visits WHERE id IN (SELECT id FROM added JOIN large USING (id))",
    ],
)
def test_a_trigger_joins_facts_to_its_transition_table(facts, rows):
    def steps(session):
        session.execute(f"""
            CREATE TEMP TABLE large AS SELECT g::int8 id {LARGE};
            CREATE TEMP TABLE people (id int8, code text); CREATE TEMP TABLE sums (n int8);
            CREATE FUNCTION pg_temp.note() RETURNS trigger LANGUAGE plpgsql AS
              $$ BEGIN INSERT INTO sums SELECT sum(days) FROM {rows}; RETURN NULL; END $$;
            CREATE TRIGGER t AFTER INSERT ON people REFERENCING NEW TABLE AS added
              EXECUTE FUNCTION pg_temp.note();
            INSERT INTO people VALUES (1, '1x'), (2, '2x'), (3, '3x')""")
        return session.execute("TABLE sums").fetchall()

    assert alike(facts, steps)[0][0] > 0


def test_a_cursor_keeps_the_rights_of_the_function_that_opened_it(facts):
    queries = [
        "SELECT count(*) FROM visits WHERE days * 2 > 3",
        ARMS,
        ARMS.replace("cohort", "shown"),
    ]
    with (
        dropping(facts, "TABLE cohort"),
        facts.connect() as owner,
        add_analyst(facts, "ana")() as ana,
    ):
        owner.execute(f"""CREATE TABLE cohort AS SELECT g::int8 id, g % 2 arm {LARGE};
            CREATE VIEW shown AS TABLE cohort;
            CREATE FUNCTION report(sql text) RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql AS
              $$ DECLARE c refcursor := 'c';
              BEGIN OPEN c NO SCROLL FOR EXECUTE sql; RETURN c; END $$;
            GRANT EXECUTE ON FUNCTION report TO ana""")
        for sql in queries:
            assert outcome(ana, sql) == "42501"
            with ana.transaction():
                ana.execute("SELECT report(%s)", [sql])
                assert ana.execute("FETCH ALL c").fetchall() == owner.execute(sql).fetchall()
