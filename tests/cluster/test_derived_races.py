"""Changes of a derived table clash with others' as those of an ordinary table do."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from analysts import HEADER
from derived import new_analyst, on_nodes, rows
from harness import wait_until
from points import point
from saved_schemas import outcome, two_gateways
from small_table import ROWS, SCHEMA

SEXES = "SELECT DISTINCT sex FROM visits"
REGIONS = "SELECT DISTINCT region AS sex FROM visits"
SWAP = f"ALTER TABLE t RENAME TO old; CREATE TABLE t AS {REGIONS}"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


@pytest.fixture
def ana(cluster):
    connect = new_analyst(cluster, "visits")
    with connect() as session, connect(1) as other:
        session.execute(f"CREATE TABLE t AS {SEXES}")
        wait_until(lambda: count(other, "t") == 2)
    return connect


def count(session, table):
    found = outcome(session, f"SELECT count(*) FROM {table}")
    return found if isinstance(found, str) else found[0][0]


@pytest.mark.parametrize(
    "later, first, table, expected",
    [
        (f"{SWAP}; DROP TABLE old", "INSERT INTO t VALUES ('X')", "t", 3),
        ("INSERT INTO t VALUES ('X')", SWAP, "t", 4),
        ("DROP TABLE t", "ALTER TABLE t RENAME TO kept", "kept", 2),
        ("DELETE FROM t", "GRANT SELECT ON t TO PUBLIC", "t", 2),
        ("DELETE FROM t", "DROP TABLE t", "t", "42P01"),
        ("DROP TABLE t", "DELETE FROM t WHERE sex = 'F'", "t", 1),
        ("CREATE TABLE u (n int)", f"CREATE TABLE u AS {SEXES}", "u", 2),
        (f"CREATE TABLE u AS {SEXES}", "CREATE VIEW u AS SELECT 1", "u", 1),
        (SWAP, "CREATE VIEW v AS TABLE t", "v", 2),
        ("DROP TABLE t", "CREATE VIEW v AS TABLE t", "v", 2),
        ("CREATE VIEW v AS TABLE t", SWAP, "v", "42P01"),
        ("CREATE TABLE {more}.u AS TABLE t", "DROP SCHEMA {more}", "{more}.u", "42P01"),
        ("INSERT INTO p VALUES (15)", "CREATE TABLE p1 PARTITION OF p FOR VALUES IN (15)", "p", 1),
        ("CREATE TABLE p1 PARTITION OF p FOR VALUES IN (15)", "INSERT INTO p VALUES (15)", "p", 2),
        ("DELETE FROM k", "CREATE TABLE c (n int REFERENCES k); INSERT INTO c VALUES (1)", "k", 1),
    ],
    ids=range(15),
)
def test_of_two_that_clash_the_later_fails(cluster, ana, later, first, table, expected):
    later, first, table = (sql.format(more=f"{ana.name}_more") for sql in (later, first, table))
    is_on_gateway = cluster.pid("gateway-0").__eq__
    with ana(0) as loser, ana(1) as winner, ana(1) as watcher, ThreadPoolExecutor() as pool:
        loser.execute(f"""
            CREATE SCHEMA {ana.name}_more; CREATE TABLE k (n int PRIMARY KEY);
            CREATE TABLE p (n int) PARTITION BY LIST (n); CREATE TABLE rest PARTITION OF p DEFAULT;
            INSERT INTO p VALUES (1); INSERT INTO k VALUES (1)""")
        loser.execute(f"BEGIN; {later}")
        # The loser's gateway must neither learn of the winner, nor end the loser for it.
        with (
            point("mirror.before_saved_look", is_on_gateway),
            point("mirror.derived_state_read", is_on_gateway),
        ):
            committed = f"""SELECT FROM pg_stat_activity
                            WHERE (pid, state, query) = ({winner.info.backend_pid}, 'idle', %s)"""
            winning = pool.submit(outcome, winner, first)
            wait_until(lambda: watcher.execute(committed, [first]).fetchall())
            assert outcome(loser, "COMMIT") in {"40001", "42P07"}
        assert winning.result() is None
        wait_until(lambda: count(loser, table) == count(winner, table) == expected)
        assert rows(loser, "TABLE shellcube.unmade") == rows(winner, "TABLE shellcube.unmade") == []


@pytest.mark.parametrize("is_down", [False, True])
def test_a_view_that_is_replaced_in_a_swap_reads_the_new_table_everywhere(cluster, ana, is_down):
    with ana() as session:
        session.execute("CREATE VIEW v AS TABLE t")
        if is_down:
            cluster.kill("gateway-1")
        try:
            session.execute(f"{SWAP}; CREATE OR REPLACE VIEW v AS TABLE t")
        finally:
            cluster.start("gateway-1")
    with ana(1) as other:
        wait_until(lambda: count(other, "v") == 4)


def test_a_swap_changes_no_answer_of_another_gateways_transaction(ana):
    with ana(0) as session, ana(1) as other, ana(1) as watcher:
        session.execute(f"CREATE TABLE new AS {REGIONS}")
        other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        session.execute("ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t")
        wait_until(lambda: count(watcher, "t") == 4)
        assert count(other, "t") == "40001"


def test_an_older_snapshot_sees_no_later_rows_in_a_table_that_has_turned_ordinary(ana):
    with ana() as session, ana() as other:
        session.execute(f"CREATE TABLE beside AS {SEXES}")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE beside")
        other.execute("INSERT INTO t VALUES ('X')")
        other.execute("DELETE FROM t WHERE false")
        assert count(session, "t") == "40001"


@pytest.mark.parametrize("second", ["t", "ordinary"])
@pytest.mark.parametrize("reads_late", [False, True])
def test_serializable_transactions_cannot_each_miss_the_others_row(ana, second, reads_late):
    with ana() as one, ana() as other:
        one.execute("CREATE TABLE ordinary (sex text)")
        for session in one, other:
            session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE ordinary")
        if not reads_late:
            assert count(other, "t") == 2
        one.execute(f"TABLE {second}; INSERT INTO t VALUES ('X'); COMMIT")
        assert outcome(other, f"TABLE t; INSERT INTO {second} VALUES ('X'); COMMIT") == "40001"


def test_a_cursor_outlasts_its_tables_turning_ordinary(ana):
    with ana() as session:
        session.execute("BEGIN; DECLARE c CURSOR FOR SELECT sex, count(*) FROM t GROUP BY 1")
        session.execute("DELETE FROM t")
        assert sorted(rows(session, "FETCH ALL c")) == [("F", 1), ("M", 1)]


def test_turning_ordinary_loses_no_row_that_a_policy_hides(cluster, ana):
    def consent(batch, people, *options):
        path = cluster.folder / f"{batch}.csv"
        path.write_text("\n".join([HEADER, *(f"{n},r0,c1,F,1" for n in range(people))]))
        cluster.load("consent", batch, path, *options)

    cluster.create(SCHEMA.replace("visits", "consent"))
    consent("all", ROWS)
    cluster.run("policy add", "consented", "--user", ana.name, "--participants-in", "consent")
    with ana() as session:
        for table in "whole", "halved":
            session.execute(f"CREATE TABLE {table} AS SELECT participant_id FROM visits")
        session.execute("CREATE INDEX ON whole (participant_id)")
        consent("some", 500, "--replace", "all")
        assert outcome(session, "CREATE INDEX ON halved (participant_id)") == "42501"
        assert on_nodes(session) == {"t", "halved"}
    assert cluster.query(f"SELECT count(*) FROM {ana.name}.halved") == [(ROWS,)]


def test_what_a_function_lists_of_the_facts_makes_no_derived_table(ana):
    with ana() as session:
        session.execute("""CREATE TABLE u AS SELECT member, (SELECT count(*) FROM visits)
                           FROM shellcube.find_members('visits', 'r')""")
        assert on_nodes(session) == {"t"}


def test_a_table_that_is_partitioned_by_an_enums_hash_is_whole_or_absent(ana):
    with ana(0) as session, ana(1) as other:
        session.execute("""CREATE TYPE e AS ENUM ('a', 'b', 'c', 'd');
                           CREATE TABLE p (v e) PARTITION BY HASH (v)""")
        for n in range(2):
            bounds = f"FOR VALUES WITH (MODULUS 2, REMAINDER {n})"
            session.execute(f"CREATE TABLE p{n} PARTITION OF p {bounds}")
        session.execute("INSERT INTO p SELECT unnest(enum_range(NULL::e))")
        assert (count(session, "p"), count(other, "p")) == (4, "42P01")


def test_a_gateway_that_lags_misses_no_partition_and_runs_no_old_trigger(cluster, ana):
    trigger = """CREATE OR REPLACE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql
                 AS $$BEGIN NEW.n = {}; RETURN NEW; END$$"""
    with ana(0) as writer, ana(1) as reader, ana(1) as other, ThreadPoolExecutor() as pool:
        writer.execute(f"""
            CREATE TABLE p (n int) PARTITION BY LIST (n); CREATE TABLE o (n int);
            {trigger.format(1)};
            CREATE TRIGGER marking BEFORE INSERT ON o FOR EACH ROW EXECUTE FUNCTION mark()""")
        waits = f"""SELECT FROM pg_stat_activity
                    WHERE pid = {reader.info.backend_pid} AND wait_event = 'ShellcubeGrants'"""
        committed = f"""SELECT FROM pg_stat_activity WHERE pid = {writer.info.backend_pid}
                        AND state = 'idle' AND query LIKE '%p1%'"""
        with point("mirror.before_saved_look", cluster.pid("gateway-1").__eq__):
            writing = pool.submit(
                writer.execute,
                f"""CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); INSERT INTO p VALUES (1);
                    {trigger.format(2)}""",
            )
            wait_until(lambda: cluster.query(committed))
            assert outcome(other, "INSERT INTO o VALUES (0)") == "40001"
            reading = pool.submit(count, reader, "p")
            wait_until(lambda: reading.done() or cluster.query(waits, gateway=1))
        writing.result()
        assert reading.result() == "40001" and count(reader, "p") == 1


def test_a_stable_function_sees_none_of_its_statements_rows(ana):
    with ana() as session:
        session.execute(f"""
            CREATE FUNCTION add() RETURNS int LANGUAGE sql AS 'INSERT INTO t {SEXES}; SELECT 1';
            CREATE FUNCTION size() RETURNS int8 STABLE LANGUAGE sql AS 'SELECT count(*) FROM t'""")
        assert rows(session, "SELECT add(), size(), (SELECT count(*) FROM t)") == [(1, 2, 2)]
        assert on_nodes(session) == {"t"} and count(session, "t") == 4
