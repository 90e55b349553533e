"""A statement sees all or none of a transaction that writes to several kinds of table."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from derived import new_analyst, on_nodes
from harness import wait_until
from points import point
from saved_schemas import outcome, two_gateways
from small_table import load_small

BOTH = "SELECT (SELECT count(*) FROM ordinary), (SELECT count(*) FROM derived)"
WRITE = "INSERT INTO ordinary VALUES ('X'); INSERT INTO derived VALUES ('X')"
SET_UP = f"""
    CREATE TABLE ordinary (sex text);
    CREATE TABLE derived AS SELECT sex FROM visits WITH NO DATA;
    CREATE FUNCTION stable() RETURNS TABLE (a bigint, b bigint) STABLE LANGUAGE plpgsql
      AS $$BEGIN RETURN QUERY {BOTH}; END$$;
    CREATE FUNCTION volatile() RETURNS TABLE (a bigint, b bigint) LANGUAGE plpgsql
      AS $$BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN QUERY {BOTH}; END$$"""
REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ"
READS = {
    "statement": ("BEGIN", BOTH),
    "repeatable": (REPEATABLE, BOTH),
    "stable": ("BEGIN", "SELECT * FROM stable()"),
    "volatile": ("BEGIN", "SELECT * FROM volatile()"),
    "cursor": ("BEGIN", f"DECLARE c CURSOR FOR {BOTH}"),
}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


@pytest.fixture
def ana(cluster):
    connect = new_analyst(cluster, "visits")
    with connect() as session:
        session.execute(SET_UP)
        assert on_nodes(session) == {"derived"}
    return connect


def read(session, sql):
    found = outcome(session, sql)
    return outcome(session, "FETCH ALL c") if found is None else found


def wait_until_waiting(cluster, gateway, pid, work):
    waits = f"""SELECT FROM pg_stat_activity WHERE pid = {pid}
                AND (wait_event = 'ShellcubeGrants' OR wait_event_type = 'Lock')"""
    wait_until(lambda: work.done() or cluster.query(waits, gateway=gateway))


@pytest.mark.parametrize("kind", READS)
@pytest.mark.parametrize(
    "gateway, place", [(0, "save.after_cluster_commit"), (1, "mirror.before_saved_commit")]
)
def test_a_read_between_the_clusters_commit_and_its_gateways(cluster, ana, gateway, place, kind):
    begin, sql = READS[kind]
    with ana() as writer, ana(gateway) as reader, ThreadPoolExecutor() as pool:
        pid = reader.info.backend_pid
        reader.execute(begin)
        with point(place) as committing:
            writing = pool.submit(writer.execute, WRITE)
            committing.reached()
            reading = pool.submit(read, reader, sql)
            wait_until_waiting(cluster, gateway, pid, reading)
        writing.result()
        # Its function's tables are waited for only briefly.
        assert reading.result() in ([[(1, 1)], "40001"] if kind == "stable" else [[(1, 1)]])


@pytest.mark.parametrize("kind", READS)
@pytest.mark.parametrize("gateway", [0, 1])
def test_a_read_that_two_commits_overtake(ana, gateway, kind):
    """The first makes its snapshot too old, and the second then its version."""
    begin, sql = READS[kind]
    with ana() as writer, ana(gateway) as reader, ThreadPoolExecutor() as pool:
        is_reader = reader.info.backend_pid.__eq__
        reader.execute(begin)
        with point("read.before_new_snapshot", is_reader) as renewing:
            with point("read.before_pin", is_reader) as starting:
                reading = pool.submit(read, reader, sql)
                starting.reached()
                writer.execute(WRITE)
            renewing.reached()
            writer.execute(WRITE)
        assert reading.result() == [(2, 2)]
        if kind == "repeatable":
            writer.execute(WRITE)
            assert outcome(reader, BOTH) == [(2, 2)]


@pytest.mark.parametrize("gateway", [0, 1])
@pytest.mark.parametrize("loads", [False, True])
def test_a_volatile_function_that_reads_after_a_later_commit(cluster, ana, gateway, loads):
    sql = "SELECT a, b FROM volatile() WHERE (SELECT count(*) FROM visits) > 0"
    with ana() as writer, ana(gateway) as reader, ana(gateway) as gate:
        pid = reader.info.backend_pid
        gate.execute("SELECT pg_advisory_lock(1)")
        with ThreadPoolExecutor() as pool:
            reading = pool.submit(outcome, reader, sql)
            try:
                wait_until_waiting(cluster, gateway, pid, reading)
                writer.execute(WRITE)
                if loads:  # No version then has both the statement's facts and the new rows.
                    load_small(cluster, f"night-{gateway}")
            finally:
                gate.execute("SELECT pg_advisory_unlock(1)")
        assert reading.result() == ("40001" if loads else [(1, 1)])


@pytest.mark.parametrize("order", [("ordinary", "derived"), ("derived", "ordinary")])
def test_a_transaction_whose_version_is_later_than_its_snapshot(ana, order):
    with ana() as writer, ana() as reader:
        reader.execute(f"{REPEATABLE}; SELECT 1")
        writer.execute(WRITE)
        first, second = (outcome(reader, f"SELECT count(*) FROM {table}") for table in order)
        assert (first, second) == ([(int(order[0] == "derived"),)], "40001")


def test_a_change_of_only_the_ordinary_table_fails_no_such_transaction(ana):
    with ana() as writer, ana() as reader:
        writer.execute("INSERT INTO derived VALUES ('X')")
        reader.execute(f"{REPEATABLE}; SELECT 1")
        for _ in range(2):
            writer.execute("INSERT INTO ordinary VALUES ('X')")
        assert outcome(reader, BOTH) == [(0, 1)]


@pytest.mark.parametrize("emptying", ["", "TRUNCATE derived;"])
def test_a_transaction_that_appends_sees_no_later_rows_of_others(ana, emptying):
    with ana() as writer, ana() as reader:
        writer.execute("INSERT INTO derived VALUES ('W')")
        reader.execute(f"{REPEATABLE}; {BOTH}")
        with ana(1) as other:
            other.execute(emptying + WRITE)
        reader.execute("INSERT INTO derived VALUES ('Y')")
        found = outcome(reader, "SELECT sex FROM derived ORDER BY 1")
        assert found == ("40001" if emptying else [("W",), ("Y",)])


@pytest.mark.parametrize("place", ["read.parsed", "read.before_pin"])
def test_a_read_that_an_exchange_of_names_overtakes(ana, place):
    swap = """ALTER TABLE derived RENAME TO aside; ALTER TABLE other RENAME TO derived;
              ALTER TABLE aside RENAME TO other; INSERT INTO ordinary VALUES ('F'), ('M')"""
    sql = "SELECT (SELECT count(*) FROM ordinary), (SELECT count(*) FROM derived d)"
    with ana() as writer, ana(1) as reader, ana(1) as watcher, ThreadPoolExecutor() as pool:
        writer.execute("CREATE TABLE other AS SELECT DISTINCT sex FROM visits")
        wait_until(lambda: outcome(watcher, "SELECT count(*) FROM other") == [(2,)])
        with point(place, reader.info.backend_pid.__eq__) as starting:
            reading = pool.submit(outcome, reader, sql)
            starting.reached()
            writer.execute(swap)
            wait_until(lambda: outcome(watcher, sql) == [(2, 2)])
        assert reading.result() in ([(2, 2)], "40001")
        assert outcome(reader, sql) == [(2, 2)]


def test_tables_of_two_schemas_are_read_at_one_version(cluster, ana):
    team = f"team_of_{ana.name}"
    cluster.run("group add", team, ana.name)
    write = f"INSERT INTO ordinary VALUES ('X'); INSERT INTO {team}.t VALUES ('X')"
    sql = f"SELECT (SELECT count(*) FROM ordinary), (SELECT count(*) FROM {team}.t)"
    with ana() as writer, ana(1) as reader, ana(1) as watcher, ThreadPoolExecutor() as pool:
        pid = reader.info.backend_pid
        writer.execute(f"CREATE TABLE {team}.t (sex text)")
        with point("read.before_new_snapshot", pid.__eq__) as renewing:
            with point("read.before_pin", pid.__eq__) as starting:
                reading = pool.submit(outcome, reader, sql)
                starting.reached()
                writer.execute(write)
            held = renewing.reached()
            renewing.hold_no_more()
            with point("mirror.before_saved_commit") as copying:
                writing = pool.submit(writer.execute, write)
                one, _ = copying.reached(), copying.reached()
                one.go()
                done = f"""SELECT FROM "shellcube private".saved WHERE key LIKE '%{ana.name}.%'
                           AND place = 2"""
                wait_until(lambda: cluster.query(done, gateway=1))
                held.go()
                wait_until_waiting(cluster, 1, pid, reading)
        writing.result()
        assert reading.result() == outcome(watcher, sql) == [(2, 2)]


class TornError(Exception):
    pass


OPEN = pytest.mark.xfail(strict=True, raises=TornError, reason="half-a-transaction.md")


@pytest.mark.parametrize("kind", ["statement", "repeatable", pytest.param("stable", marks=OPEN)])
def test_a_table_that_stays_on_its_gateway_is_read_with_the_derived_one(cluster, ana, kind):
    begin, sql = READS[kind]
    with ana() as writer, ana() as reader, ThreadPoolExecutor() as pool:
        pid = reader.info.backend_pid
        writer.execute("ALTER TABLE ordinary ADD unsaved regclass")
        reader.execute(begin)
        with point("commit.published", cluster.pid("gateway-0").__eq__) as committing:
            writing = pool.submit(writer.execute, WRITE)
            committing.reached()
            reading = pool.submit(read, reader, sql)
            wait_until_waiting(cluster, 0, pid, reading)
        writing.result()
        if reading.result() == [(0, 1)]:
            raise TornError
        assert reading.result() == [(1, 1)]
