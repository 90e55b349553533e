"""A statement that waits for its gateway to take up a withdrawal must then read what is left."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from itertools import repeat

import psycopg
import pytest
from test_shared_tables import create, share

from analysts import add_analyst
from harness import wait_until
from small_table import fill
from twin_tables import await_lock_wait

COHORT = "SELECT count(*) FROM team.cohort WHERE participant_id = 2"
BOTH = f"SELECT ({COHORT}), count(*) FROM visits WHERE participant_id = 2"


def ask(session, sql):
    """A refusal gives nothing away."""
    try:
        return session.execute(sql).fetchone()
    except psycopg.Error:
        return None


def test_no_statement_after_a_withdrawal_reads_the_shared_rows(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("group add", "team", "ana")
    with connect() as one, connect() as other, ThreadPoolExecutor() as pool:
        one.execute("CREATE TABLE cohort AS SELECT generate_series(1, 5) participant_id")
        one.execute("SELECT shellcube.share('cohort', 'team')")
        cluster.pause("gateway-0")
        try:
            cluster.run("withdraw", "--table", "visits", 2)
            asked = [pool.submit(ask, one, COHORT), pool.submit(ask, other, BOTH)]
            wait(asked, timeout=1)  # They begin while the gateway is behind.
        finally:
            cluster.resume("gateway-0")
        assert asked[0].result() in [(0,), None]
        assert asked[1].result() in [(0, 0), None]
        assert ask(one, COHORT) == (0,)


@pytest.fixture(scope="module")
def team(make_module_cluster):
    cluster = fill(make_module_cluster(nodes=3, disks=1))
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("group add", "team", "ana")
    with connect() as ana:
        ana.execute(
            """CREATE TABLE cohort AS SELECT generate_series(1, 50) participant_id;
               SELECT shellcube.share('cohort', 'team');
               CREATE FUNCTION size() RETURNS bigint LANGUAGE plpgsql STABLE AS
                 'BEGIN RETURN (SELECT count(*) FROM team.cohort); END';
               CREATE FUNCTION afresh() RETURNS bigint LANGUAGE plpgsql AS
                 'BEGIN RETURN (SELECT count(*) FROM team.cohort); END';
               CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'TABLE team.cohort'"""
        )
    return cluster, connect


def test_every_way_to_read_waits_for_a_gateway_that_is_behind(team):
    cluster, connect = team
    gone = "FROM team.cohort WHERE participant_id = 3"
    with ExitStack() as stack:
        sessions = [stack.enter_context(connect()) for _ in range(8)]
        admin = stack.enter_context(cluster.connect())
        pool = stack.enter_context(ThreadPoolExecutor(9))
        sessions[0].execute(f"PREPARE p AS SELECT count(*) {gone}; EXECUTE p")
        [(size,)] = sessions[0].execute("SELECT size()")
        questions = [
            "EXECUTE p",
            f"CREATE TEMP TABLE t AS SELECT * {gone}; SELECT count(*) FROM t",
            f"DECLARE c CURSOR FOR SELECT count(*) {gone}; FETCH c",
            f"CREATE TEMP TABLE t (n int); INSERT INTO t SELECT count(*) {gone} RETURNING n",
            f"SELECT {size - 1} - afresh()",
            f"SELECT {size - 1} - count(*) FROM ids()",
            f"SELECT {size - 1} - size()",
            f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) {gone}",
        ]

        def copied():
            with admin.cursor().copy("COPY team.cohort TO STDOUT") as rows:
                return list(rows.rows())

        cluster.pause("gateway-0")
        try:
            cluster.run("withdraw", "--table", "visits", 3)
            asked = list(map(pool.submit, repeat(last_of), sessions, questions))
            copy = pool.submit(copied)
            wait(asked, timeout=1)
        finally:
            cluster.resume("gateway-0")
        answers = [one.result() for one in asked]
        assert answers[:6] == [(0,)] * 6
        assert set(answers[6:]) <= {(0,), "40001"}
        assert len(copy.result()) == size - 1


def test_statistics_wait_for_a_gateway_that_is_behind(team):
    cluster, connect = team
    sql = """SELECT count(*) FROM pg_stats
             WHERE schemaname = 'team' AND 44 = ANY (histogram_bounds::text::int[])"""
    with connect() as ana, cluster.connect() as admin, ThreadPoolExecutor() as pool:
        wait_until(lambda: admin.execute("ANALYZE team.cohort") and ask(ana, sql) == (1,))
        cluster.pause("gateway-0")
        try:
            cluster.run("withdraw", "--table", "visits", 44)
            asked = pool.submit(ask, ana, sql)
            wait([asked], timeout=1)  # It begins while the gateway is behind.
        finally:
            cluster.resume("gateway-0")
        assert asked.result() in [(0,), None]
        assert ask(ana, sql) == (0,)


@pytest.fixture(scope="module")
def after_a_pause(make_module_cluster):
    """What a gateway counts, if 10 rows were replaced by 3 while it was paused."""
    questions = {
        "table": "SELECT count(*) FROM team.a_table",
        "view": "SELECT count(*) FROM team.a_view",
        "transaction": "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM team.a_table",
        "function": "SELECT size()",
    }
    cluster = fill(make_module_cluster(nodes=3, disks=1, gateways=2))
    cluster.run("group add", "team")
    with ExitStack() as stack:
        author, *readers = (stack.enter_context(cluster.connect(n)) for n in (0, 1, 1, 1, 1))
        watcher = stack.enter_context(cluster.connect(1))
        pool = stack.enter_context(ThreadPoolExecutor())

        def offer(size):
            for kind in "table", "view":
                author.execute(f"""
                    CREATE {kind} a_{kind} AS SELECT generate_series(1, {size}) participant_id;
                    SELECT shellcube.share('a_{kind}', 'team'); DROP {kind} a_{kind}""")

        offer(10)
        wait_until(lambda: ask(readers[0], questions["view"]) == (10,))
        readers[0].execute(
            f"CREATE FUNCTION size() RETURNS bigint STABLE RETURN ({questions['table']})"
        )
        cluster.pause("gateway-1")
        try:
            offer(3)
            asked = list(map(pool.submit, repeat(last_of), readers, questions.values()))
            begun = "SELECT count(backend_xmin) FROM pg_stat_activity WHERE pid = ANY (%s)"
            pids = [reader.info.backend_pid for reader in readers]
            waiting = f"{begun} AND wait_event_type = 'Extension'"
            wait_until(
                lambda: (
                    watcher.execute(waiting, [pids]).fetchone()[0]
                    == sum(not one.done() for one in asked)
                )
            )
        finally:
            cluster.resume("gateway-1")
        return dict(zip(questions, (one.result() for one in asked), strict=True))


def test_a_gateway_that_is_behind_reads_nothing_that_has_been_replaced(after_a_pause):
    assert after_a_pause["table"] == (3,)
    assert after_a_pause["view"] in [(3,), "42P01"]
    assert after_a_pause["transaction"] in [(3,), "40001"]


def test_nor_does_a_stable_function(after_a_pause):
    assert after_a_pause["function"] == (3,)


def last_of(session, statements):
    try:
        cursor = session.execute(statements)
    except psycopg.Error as error:
        return error.sqlstate
    while cursor.nextset():
        pass
    return cursor.fetchone()


def test_a_transaction_has_a_participant_in_the_facts_and_the_cohort_or_in_neither(team):
    cluster, connect = team
    joined = """SELECT count(DISTINCT participant_id) FROM visits
                JOIN team.cohort USING (participant_id) WHERE participant_id = 4"""
    with connect() as reading, connect() as idle:
        reading.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE team.cohort")
        idle.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.run("withdraw", "--table", "visits", 4)
        assert last_of(reading, joined) == (1,)
        assert last_of(idle, joined) == "40001"
        assert last_of(idle, f"ROLLBACK; {joined}") == (0,)


def test_a_purge_fails_no_transaction_that_began_after_its_withdrawal(team):
    cluster, connect = team
    controllers = [member["name"] for member in cluster.status()["controllers"]]
    with connect() as reading:
        cluster.kill(*controllers)
        cluster.run("withdraw", "--table", "visits", 6)
        size = last_of(reading, "SELECT count(*) FROM team.cohort")
        reading.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.run("group add", "others", "ana")
        cluster.start(*controllers)
        wait_until(lambda: cluster.status()["purged"], timeout=120)
        assert last_of(reading, "SELECT count(*) FROM team.cohort") == size


def test_a_withdrawal_reaches_the_statistics(team):
    cluster, connect = team
    sampled = """SELECT count(*) FROM pg_stats, unnest(histogram_bounds::text::int[]) id
                 WHERE schemaname = 'team' AND tablename = 'cohort' AND id = 7"""
    with connect() as ana, cluster.connect() as admin:
        admin.execute("ANALYZE team.cohort")
        assert ana.execute(sampled).fetchone() == (1,)
        cluster.run("withdraw", "--table", "visits", 7)
        assert ana.execute(sampled).fetchone() == (0,)


def test_a_deletion_that_makes_no_epoch_is_seen_though_the_table_is_shared_again(make_cluster):
    cluster = make_cluster(nodes=3, disks=1, gateways=2)
    for table in "main", "pilot":
        create(cluster, table, "pid bigint")
    cluster.run("group add", "team")
    with cluster.connect(1) as author, cluster.connect(0) as reader:
        share(author, "cohort", "SELECT generate_series(1, 3) AS pid", ids={"pid": "main"})
        cluster.run("withdraw", "--table", "pilot", "--only", 2)
        cluster.run("drop", "--table", "main")
        wait_until(lambda: cluster.status()["purged"], timeout=120)
        assert ask(reader, "SELECT count(*) FROM team.cohort") == (3,)
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.pause("gateway-0")
        try:
            assert "withdrew" not in cluster.run("withdraw", "--table", "pilot", 2).stdout
            author.execute("SELECT shellcube.share('cohort', 'team')")
        finally:
            cluster.resume("gateway-0")
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("TABLE team.cohort")


JOINED = "SELECT count(DISTINCT participant_id) FROM visits JOIN team.moving USING (participant_id)"


@pytest.mark.parametrize("query", ["SELECT count(*) FROM team.moving", JOINED])
@pytest.mark.parametrize(
    "body", ["sql AS '{}'", "plpgsql AS 'BEGIN RETURN ({}); END'"], ids=["sql", "plpgsql"]
)
@pytest.mark.parametrize("first", ["5", "counted()", "({})"])
def test_a_stable_function_reads_a_shared_table_as_its_statement_does(team, query, body, first):
    cluster, connect = team
    share = "SELECT shellcube.share('moving', 'team')"
    with connect() as author, connect() as session, ThreadPoolExecutor() as pool:
        author.execute(
            f"""CREATE TEMP TABLE moving AS SELECT generate_series(11, 15) participant_id; {share};
                CREATE OR REPLACE FUNCTION counted() RETURNS bigint STABLE
                  LANGUAGE {body.format(query)}; SELECT pg_advisory_lock(1)"""
        )
        sql = f"SELECT {first.format(query)}, pg_advisory_xact_lock(1) IS NULL, counted()"
        running = pool.submit(last_of, session, sql)
        try:
            await_lock_wait(cluster, session)
            author.execute(f"INSERT INTO moving VALUES (16); {share}")
            assert author.execute(query).fetchone() == (6,)
        finally:
            author.execute("SELECT pg_advisory_unlock(1)")
        assert running.result() == (5, False, 5)
