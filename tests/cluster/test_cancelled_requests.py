"""A cancel takes nothing with it but its own statement, and leaves no pin behind."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from twin_tables import EACH, PEOPLE, add_twins, await_lock_wait, outcome


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@contextlib.contextmanager
def paused_coordinator(cluster):
    """Its PostgreSQL goes on."""
    os.kill(cluster.pid("gateway-0"), signal.SIGSTOP)
    try:
        threads = list(Path(f"/proc/{cluster.pid('gateway-0')}/task").glob("*/stat"))
        wait_until(lambda: all(") T " in t.read_text() for t in threads if t.exists()))
        yield
    finally:
        os.kill(cluster.pid("gateway-0"), signal.SIGCONT)


def await_request(watcher, session):
    sql = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    wait_until(lambda: watcher.execute(sql).fetchall() == [("ShellcubeCoordinator",)])


def test_a_cancel_in_mid_request_keeps_the_transactions_epoch(facts):
    large = "SELECT count(*) FROM visits WHERE id = ANY (%s::int8[])"
    ids = [n * 1_000_003 for n in range(50_000)]  # More than a socket holds.
    with facts.connect() as session, facts.connect() as watcher, ThreadPoolExecutor() as pool:
        # The list is bound first, so that the request is all that waits for the coordinator.
        session.execute("""CREATE FUNCTION pg_temp.gated(int8[]) RETURNS int8[] STABLE
            LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN $1; END'""")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.execute("DECLARE c CURSOR FOR SELECT count(*) FROM visits; SAVEPOINT s")
        watcher.execute("SELECT pg_advisory_lock(1)")
        gated = large.replace("%s::int8[]", "(SELECT pg_temp.gated(%s::int8[]))::int8[]")
        running = pool.submit(outcome, session, gated, params=[ids])
        await_lock_wait(facts, session)
        with paused_coordinator(facts):
            watcher.execute("SELECT pg_advisory_unlock(1)")
            await_request(watcher, session)
            session.cancel_safe()
            time.sleep(0.3)  # Only gives the cancel its chance to come first.
        assert running.result() in ("57014", [(EACH,)])
        session.execute("ROLLBACK TO s")
        assert outcome(session, "FETCH c") == [(PEOPLE * EACH,)]


def test_a_cancel_while_a_release_is_opened_keeps_the_transactions_epoch(facts):
    facts.run("release create", "first")
    with facts.connect() as session, facts.connect() as watcher, ThreadPoolExecutor() as pool:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s")
        # This takes the pin, so that the next statement's only request is for its release.
        session.execute("SET shellcube.release = 'misspelt'")
        assert isinstance(outcome(session, "SELECT shellcube.epoch()"), str)
        session.execute("ROLLBACK TO s; SET shellcube.release = 'first'")
        with paused_coordinator(facts):
            running = pool.submit(outcome, session, "SELECT shellcube.epoch()")
            await_request(watcher, session)
            session.cancel_safe()
            assert running.result() == "57014"
        session.execute("ROLLBACK TO s; SET shellcube.release = 'first'")
        assert outcome(session, "SELECT count(*) FROM visits") == [(PEOPLE * EACH,)]


def test_a_statement_that_is_cancelled_as_it_is_given_its_pin_holds_up_no_purge(facts):
    with facts.connect() as session, facts.connect() as watcher, ThreadPoolExecutor() as pool:
        session.execute("SELECT shellcube.epoch()")
        backend = session.info.backend_pid
        with paused_coordinator(facts):
            running = pool.submit(outcome, session, "SELECT shellcube.epoch()")
            await_request(watcher, session)
            os.kill(backend, signal.SIGSTOP)
        try:
            watcher.execute("SELECT count(*) FROM visits")  # By then the first has its reply too.
            os.kill(backend, signal.SIGINT)
        finally:
            os.kill(backend, signal.SIGCONT)
        running.result()
        facts.run("withdraw", "--table", "visits", "--allow-unknown", 1)
        wait_until(lambda: facts.status()["purged"], timeout=120)
