"""Only a session's own process reads facts, and it records each statement before the first row."""

import pytest
from psycopg import errors

from analysts import add_analyst, audit_records
from harness import wait_until
from twin_tables import EACH, PEOPLE, add_twins


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


def test_a_function_that_claims_to_suit_parallel_workers_runs_in_the_session(facts):
    with add_analyst(facts, "ana", "visits")() as ana:
        ana.execute("""CREATE FUNCTION reader() RETURNS int8[] STABLE PARALLEL SAFE LANGUAGE plpgsql
            AS $$ BEGIN RETURN (SELECT ARRAY[count(*), pg_backend_pid()] FROM visits); END $$""")
        ana.execute("SET debug_parallel_query = on; SET max_parallel_workers_per_gather = 2")
        [(read,)] = ana.execute("SELECT reader()")
        assert read == [PEOPLE * EACH, ana.info.backend_pid]
    assert any("epoch" in record for record in audit_records(facts, "ana"))


def test_autovacuum_cannot_read_facts(facts):
    with facts.connect() as administrator:
        administrator.execute("ALTER SYSTEM SET autovacuum_naptime = 1")
        administrator.execute("SELECT pg_reload_conf()")
    with add_analyst(facts, "bob", "visits")() as bob:
        [(home,)] = bob.execute("SELECT current_schema")
        bob.execute(f"""
            CREATE TABLE ticks (n int); CREATE TABLE tries (result text);
            CREATE FUNCTION try() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO {home}.tries SELECT count(*) FROM public.visits; RETURN 1;
              EXCEPTION WHEN OTHERS THEN INSERT INTO {home}.tries VALUES (SQLSTATE); RETURN 1;
            END $$;
            CREATE FUNCTION tick(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN {home}.try(); END';
            CREATE STATISTICS s ON (tick(n)) FROM ticks;
            INSERT INTO ticks SELECT generate_series(1, 60)""")
        bob.execute("SELECT pg_stat_force_next_flush()")
        wait_until(lambda: bob.execute("TABLE tries").fetchall(), timeout=120)
        tries = bob.execute("SELECT DISTINCT result FROM tries").fetchall()
    assert tries == [(errors.InsufficientPrivilege.sqlstate,)]


@pytest.mark.parametrize(("user", "source"), [("cy", "copied"), ("di", "of_code")])
def test_a_statement_is_recorded_though_it_never_finishes(facts, user, source):
    with add_analyst(facts, user, "visits")() as session:
        session.execute("""CREATE TABLE copied AS TABLE visits;
            CREATE FUNCTION of_code(wanted text) RETURNS SETOF visits LANGUAGE plpgsql
            AS $$ BEGIN RETURN QUERY SELECT * FROM visits WHERE code = wanted; END $$""")
        rows = "copied WHERE code = %s" if source == "copied" else "of_code(%s)"
        stream = session.cursor().stream(f"SELECT repeat(code, 50000) FROM {rows}", ["3x"])
        next(stream)
        last = [r for r in audit_records(facts, user) if "repeat" in r["statement"]]
        stream.close()
    assert [record["parameters"] for record in last] == ["$1 = '3x'"]
