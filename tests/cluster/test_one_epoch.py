"""A statement has one epoch, wherever PostgreSQL evaluates its functions."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from twin_tables import add_twins, await_lock_wait, outcome

NUMBERS = itertools.count(10_000)
SET_UP = """
CREATE TABLE seen (growth bigint);
CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM visits';
CREATE FUNCTION later() RETURNS bigint LANGUAGE plpgsql AS
  $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN total(); END $$;
CREATE FUNCTION growth() RETURNS bigint LANGUAGE plpgsql AS
  $$ DECLARE first bigint := total(); BEGIN RETURN later() - first; END $$;
CREATE PROCEDURE note(a bigint, b bigint = 0) LANGUAGE sql AS 'INSERT INTO seen VALUES (a - b)';
CREATE PROCEDURE report() LANGUAGE plpgsql AS
  $$ DECLARE n bigint; BEGIN COMMIT; n := growth(); CALL note(n); END $$;
CREATE PROCEDURE steps(first bigint) LANGUAGE plpgsql AS
  $$ BEGIN first := total(); PERFORM pg_advisory_xact_lock_shared(1);
     CALL note(total(), first); END $$;
CREATE FUNCTION noted(first bigint) RETURNS boolean LANGUAGE sql AS
  'INSERT INTO seen SELECT later() - first RETURNING true';
CREATE DOMAIN counted AS bigint CHECK (VALUE IS NULL OR noted(total()));
CREATE TABLE deferred (n int);
CREATE FUNCTION noting() RETURNS trigger LANGUAGE plpgsql AS
  $$ DECLARE first bigint := total(); BEGIN CALL note(later(), first); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER t AFTER INSERT ON deferred INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION noting();
CREATE TABLE ruled (n bigint);
CREATE RULE r AS ON INSERT TO ruled DO ALSO INSERT INTO seen SELECT later() - max(n) FROM ruled;
"""


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = add_twins(make_module_cluster(nodes=3, disks=1))
    with cluster.connect() as session:
        session.execute(SET_UP)
    return cluster


def load_one(cluster):
    number = next(NUMBERS)
    path = cluster.folder / "one.csv"
    path.write_text(f"id,code,days\n{number},1x,1\n")
    cluster.load("visits", f"b{number}", path)


def growth_during(cluster, sql):
    with cluster.connect() as gate, cluster.connect() as session, ThreadPoolExecutor() as pool:
        session.execute("PREPARE noted (bigint, bigint) AS INSERT INTO seen VALUES (-$1 + $2)")
        gate.execute("TRUNCATE seen; SELECT pg_advisory_lock(1)")
        running = pool.submit(session.execute, sql)
        try:
            await_lock_wait(cluster, session)
            load_one(cluster)
        finally:
            gate.execute("SELECT pg_advisory_unlock(1)")
        running.result()
        [(growth,)] = gate.execute("TABLE seen").fetchall()
        return growth


@pytest.mark.parametrize(
    "sql",
    [
        "CALL report()",
        "DO $$ DECLARE n bigint; BEGIN n := total() - later(); CALL note(n); END $$",
        "DO $$ DECLARE n bigint; BEGIN n := 1::counted; END $$",
        """DO $$ DECLARE same boolean; BEGIN same :=
           query_to_xml('SELECT total() n', true, true, '')::text =
           query_to_xml('SELECT later() n', true, true, '')::text;
           CALL note((NOT same)::int); END $$""",
        "CALL note(total(), later())",
        "EXECUTE noted(total(), later())",
        "INSERT INTO deferred VALUES (1)",
        "INSERT INTO ruled VALUES (total())",
        "CREATE TEMP TABLE t AS SELECT 1::int8 n; ALTER TABLE t ALTER n TYPE int8 "
        "USING total() - later(); INSERT INTO seen TABLE t",
    ],
)
def test_a_load_never_shows_within_a_statement(facts, sql):
    assert growth_during(facts, sql) == 0


@pytest.mark.parametrize(
    "sql",
    [
        "CALL steps(total())",
        "BEGIN; CALL steps(total()); COMMIT",
        "DO $$ BEGIN CALL steps(total()); END $$",
    ],
)
def test_each_statement_of_a_block_has_its_own(facts, sql):
    assert growth_during(facts, sql) == 1


def test_a_cursor_over_a_function_reads_the_epoch_of_its_declare(facts):
    queries = [
        "SELECT total()",
        "SELECT * FROM later()",
        "SELECT sum(facts) FROM shellcube.members WHERE level = 'code'",
        "SELECT facts FROM shellcube.tables",
        "SELECT shellcube.epoch()",
    ]
    with facts.connect() as session, session.transaction():
        expected = [session.execute(sql).fetchall() for sql in queries]
        for number, sql in enumerate(queries):
            session.execute(f"DECLARE c{number} CURSOR FOR {sql}")
        load_one(facts)
        assert [session.execute(f"FETCH c{n}").fetchall() for n in range(len(queries))] == expected


def test_batches_and_releases_are_those_of_the_transactions_epoch(facts):
    sql = """SELECT count(*) - (SELECT sum(facts) FROM shellcube.batches),
             (SELECT count(*) FROM shellcube.releases WHERE epoch > shellcube.epoch())
             FROM visits"""
    with facts.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert session.execute(sql).fetchall() == [(0, 0)]
        load_one(facts)
        facts.run("release create", "later")
        assert session.execute(sql).fetchall() == [(0, 0)]


def test_an_imported_snapshot_reads_no_facts_of_another_epoch(facts):
    begin = "BEGIN ISOLATION LEVEL REPEATABLE READ"
    with facts.connect() as leader, facts.connect() as worker:
        leader.execute(begin)
        [(name, count)] = leader.execute("SELECT pg_export_snapshot(), total()")
        load_one(facts)
        worker.execute(f"{begin}; SET TRANSACTION SNAPSHOT '{name}'")
        assert outcome(worker, "SELECT count(*) > 0 FROM plain.visits") == [(True,)]
        assert outcome(worker, "SELECT total()") == "0A000"
        worker.execute("ROLLBACK")
        assert outcome(worker, "SELECT total()") == [(count + 1,)]
