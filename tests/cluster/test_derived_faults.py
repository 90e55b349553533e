"""A statement that saves a table leaves all of it or none, whatever fails."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from derived import EPISODES, new_analyst, on_nodes, rows, value
from harness import wait_until
from points import point
from small_table import ROWS, fill

SAVE = f"CREATE TABLE t AS {EPISODES}"
COUNT = "SELECT count(*) FROM t"


@pytest.fixture(scope="module")
def running(make_module_cluster):
    return fill(make_module_cluster(nodes=5, disks=1, gateways=2))


@pytest.fixture
def cluster(running):
    running.up()
    running.wait_until_healthy()
    return running


@pytest.fixture
def ana(cluster):
    return new_analyst(cluster, "visits")


def of(cluster, name):
    return cluster.pid(name).__eq__


def test_it_outlasts_its_gateway_and_any_two_nodes(cluster, ana):
    with ana(0) as session:
        session.execute(SAVE)
    cluster.kill("gateway-0", "node-1", "node-2")
    cluster.wipe("gateway-0")
    cluster.start("gateway-0")
    with ana(0) as session:
        assert value(session, COUNT) == ROWS


def test_rows_are_fed_again_when_their_builders_die(cluster, ana):
    large = "SELECT participant_id, n FROM visits, generate_series(1, 200) n"
    with ana() as session, ThreadPoolExecutor() as pool, point("derive.staged") as staged:
        saving = pool.submit(session.execute, f"CREATE TABLE t AS {large}")
        held = staged.reached(cluster.pid("gateway-0"))
        staged.hold_no_more()
        cluster.kill("node-0", "node-3")
        held.go()
        assert saving.result().rowcount == value(session, COUNT) == 200 * ROWS
    assert "again, since" in cluster.log("gateway-0")


def test_a_cancelled_statement_leaves_nothing(cluster, ana):
    with ana() as session, ThreadPoolExecutor() as pool:
        with point("derive.staged", of(cluster, "gateway-0")) as staged:
            saving = pool.submit(session.execute, SAVE)
            staged.reached()
            session.cancel_safe()
            with pytest.raises(errors.QueryCanceled):
                saving.result()
        assert on_nodes(session) == set()
        session.execute(SAVE)


@pytest.mark.parametrize("step, tables", [("before_catalog", set()), ("published", {"t"})])
def test_a_gateway_that_dies_in_the_commit_catches_up(cluster, ana, step, tables):
    with ana(0) as session, ThreadPoolExecutor() as pool:
        with point(f"commit.{step}", of(cluster, "gateway-0")) as committing:
            saving = pool.submit(session.execute, SAVE)
            committing.reached()
            cluster.kill("gateway-0")
        with pytest.raises(psycopg.OperationalError):
            saving.result()
    cluster.start("gateway-0")
    for gateway in 0, 1:
        with ana(gateway) as session:
            assert on_nodes(session) == tables
            wait_until(lambda: bool(value(session, "SELECT to_regclass('t')")) == bool(tables))
            assert not tables or value(session, COUNT) == ROWS


def test_a_mirror_that_read_an_earlier_state_spares_a_new_table(cluster, ana):
    with ana(0) as session, ana(1) as other:
        with point("mirror.derived_state_read", of(cluster, "gateway-0")) as looking:
            other.execute("CREATE TABLE first AS SELECT DISTINCT sex FROM visits")
            looking.reached()
            session.execute(f"{SAVE}; CREATE VIEW v AS TABLE t")
        wait_until(lambda: value(session, "SELECT to_regclass('first')"))
        assert value(session, "SELECT count(*) FROM v") == ROWS


def test_a_gateway_that_lags_never_answers_from_a_replaced_table(cluster, ana):
    with ana(0) as session, ana(1) as other, ThreadPoolExecutor() as pool:
        session.execute("CREATE TABLE t AS SELECT DISTINCT sex FROM visits")
        with point("mirror.derived_state_read", of(cluster, "gateway-1")) as looking:
            session.execute(f"ALTER TABLE t RENAME TO old; {SAVE}")
            looking.reached()
            reading = pool.submit(value, other, COUNT)
            waits = f"""SELECT FROM pg_stat_activity
                        WHERE pid = {other.info.backend_pid} AND wait_event = 'ShellcubeGrants'"""
            wait_until(lambda: reading.done() or cluster.query(waits, gateway=1))
        with pytest.raises(errors.SerializationFailure):
            reading.result()
        assert value(other, COUNT) == ROWS


def test_a_table_that_another_gateway_drops_at_once_leaves_its_own(cluster, ana):
    with ana(0) as first, ana(1) as second:
        for _ in range(5):
            first.execute(f"CREATE TABLE brief AS {EPISODES}")
            second.execute("DROP TABLE brief")
            wait_until(lambda: value(first, "SELECT to_regclass('brief')") is None)


def test_appends_through_both_gateways_are_all_kept(cluster, ana):
    def append(writer):
        with ana(writer % 2) as session:
            for n in range(5):
                label = f"w{writer}-{n}"
                session.execute(
                    f"INSERT INTO t SELECT DISTINCT participant_id, '{label}' FROM visits"
                )

    with ana() as session, ThreadPoolExecutor() as pool:
        session.execute("CREATE TABLE t AS SELECT participant_id, region FROM visits WITH NO DATA")
        appends = pool.map(append, range(4))
        cluster.run("withdraw", "--table", "visits", 999)
        list(appends)
        assert rows(session, "SELECT region, count(*) FROM t GROUP BY 1 ORDER BY 1") == [
            (f"w{writer}-{n}", 999) for writer in range(4) for n in range(5)
        ]


def test_it_is_not_lost_if_its_ordinary_copy_cannot_commit(cluster, ana):
    with ana(0) as session, ana(1) as other:
        session.execute(SAVE)
        session.execute("BEGIN; UPDATE t SET visits = 0")
        with point("save.before_cluster_commit") as saving, ThreadPoolExecutor() as pool:
            committing = pool.submit(session.execute, "COMMIT")
            held = saving.reached(session.info.backend_pid)
            session.cancel_safe()
            held.go()
            with pytest.raises(errors.QueryCanceled):
                committing.result()
        for either in session, other:
            assert on_nodes(either) == {"t"} and value(either, "SELECT min(visits) FROM t") == 1
