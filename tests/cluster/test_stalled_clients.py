"""A client that stops reading outlasts neither a time-out nor a cancel."""

import contextlib
import json
import time

import psycopg
import pytest

from drawn_tables import declare, draw
from harness import wait_until

ROWS = 200_000
ANSWERS = {
    "direct": "SELECT id, site, count(*) FROM wide GROUP BY 1, 2",
    "executor": "SELECT id, site || 'x' FROM wide",
    "copy": "COPY (SELECT * FROM wide) TO STDOUT",
}


@pytest.fixture(scope="module")
def three(make_module_cluster):
    cluster = make_module_cluster(3, disks=1, options=["--threads", 2, "--memory-mib", 512])
    declare(cluster, "wide", "id bigint", levels=["site text"])
    draw(cluster, "wide", ROWS, "i AS id, repeat('abc', 60) || i % 3 AS site")
    return cluster


def stall(cluster, session, sql):
    session.pgconn.send_query(sql.encode())
    session.pgconn.flush()
    waits = "SELECT wait_event FROM pg_stat_activity WHERE pid = %s"

    def is_waiting():
        time.sleep(0.1)
        return cluster.query(waits, [session.info.backend_pid]) == [("ClientWrite",)]

    # It waits briefly a few times, while the socket's buffers grow.
    wait_until(lambda: all(is_waiting() for _ in range(10)))


def wait_until_nothing_runs(cluster):
    wait_until(lambda: json.loads(cluster.run("query list", "--json").stdout) == [], 40)


@pytest.mark.parametrize("answer", ANSWERS)
def test_a_cancel_ends_it(three, answer):
    with contextlib.closing(three.connect()) as session:
        stall(three, session, ANSWERS[answer])
        three.run("query cancel", f"gateway-0/{session.info.backend_pid}")
        wait_until_nothing_runs(three)


@pytest.mark.parametrize("limit", ["statement_timeout", "transaction_timeout"])
def test_a_time_out_ends_it(three, limit):
    with contextlib.closing(three.connect(options=f"-c {limit}=12s")) as session:
        stall(three, session, ANSWERS["executor"])
        wait_until_nothing_runs(three)


def test_within_its_time_it_may_pause(three):
    with three.connect() as session:
        stall(three, session, ANSWERS["direct"])
        time.sleep(7)  # Longer than an overdue client is given.
        result = session.pgconn.get_result()
        assert (result.status, result.ntuples) == (psycopg.pq.ExecStatus.TUPLES_OK, ROWS)
        assert session.pgconn.get_result() is None
