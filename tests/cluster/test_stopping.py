"""A statement that is given up must stop costing the nodes anything."""

import contextlib
import functools
import socket

import pytest
from psycopg import errors

from harness import wait_until
from query_facts import loaded, metric

NODES = ["node-0", "node-1", "node-2"]


def remainders(start):
    return functools.reduce(
        lambda x, k: f"({x} * 7 + cost) % {k}", range(start, start + 20), "cost"
    )


# Billions of divisions, so that no node is near its end when the statement is given up.
SLOW = f"SELECT {', '.join(f'max({remainders(1000 + 20 * i)})' for i in range(250))} FROM facts"


@pytest.fixture(scope="module")
def table(make_module_cluster):
    cluster = make_module_cluster(nodes=len(NODES), disks=1, options=["--threads", 1])
    return loaded(cluster, 1_000_000)


@pytest.fixture(scope="module", params=["flat", "tree"])
def facts(request, table):
    if request.param == "tree":
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("SHELLCUBE_TREE_FROM_NODES", "2")
            table.cluster.restart("gateway-0")
    return table


def on_nodes(facts, name):
    return sum(metric(facts.cluster, node, name) for node in NODES)


def start(facts, connection):
    connection.pgconn.send_query(SLOW.encode())
    while connection.pgconn.flush():
        pass
    wait_until(lambda: on_nodes(facts, "node_query_queue_parcels") > 0)


def cancel(facts, connection):
    start(facts, connection)
    connection.cancel()


def time_out(facts, connection):
    requests = on_nodes(facts, "node_query_requests_total")
    timeout_ms = 100
    while on_nodes(facts, "node_query_requests_total") == requests:
        connection.execute(f"SET statement_timeout = {timeout_ms}")
        with pytest.raises(errors.QueryCanceled, match="timeout"):
            connection.execute(SLOW)
        timeout_ms += timeout_ms // 2


def hang_up(facts, connection):
    start(facts, connection)
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as line:
        line.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("give_up", [cancel, time_out, hang_up])
def test_the_nodes_stop(facts, give_up):
    scanned = on_nodes(facts, "rows_scanned_total")
    with contextlib.closing(facts.connect()) as connection:
        give_up(facts, connection)
        wait_until(lambda: on_nodes(facts, "node_query_queue_parcels") == 0)
    # One node that carried on would have scanned about a third.
    assert on_nodes(facts, "rows_scanned_total") - scanned < len(facts.rows) / 4
    assert on_nodes(facts, "node_query_memory_bytes") == 0
    with facts.connect() as connection:
        [(count,)] = connection.execute("SELECT count(*) FROM facts WHERE cost >= 0")
    assert count == len(facts.rows)
