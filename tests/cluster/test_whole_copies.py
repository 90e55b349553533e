"""`status` is healthy only when any two nodes can go without stopping queries."""

import contextlib
import time

import psycopg

from harness import wait_until
from small_table import TOTALS, fill, load_small, totals

CONTROLLERS = ("controller-0", "controller-1", "controller-2")


def test_queries_go_on_without_two_nodes_once_healthy_after_a_load_with_substitutes(make_cluster):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    cluster.kill("node-0", "node-1")
    load_small(cluster, "second")
    cluster.start("node-0", "node-1")
    cluster.wait_until_healthy()
    cluster.kill(*CONTROLLERS, "node-2", "node-4")
    with cluster.connect() as session:
        session.execute("SET shellcube.use_cubes = off")
        assert session.execute(TOTALS).fetchall() == totals(2)


def test_repair_ends_the_wait_when_every_file_is_alive_and_no_node_whole(make_cluster):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    cluster.kill(*CONTROLLERS, "node-0", "node-1")
    load_small(cluster, "second")
    cluster.start("node-0", "node-1")
    cluster.kill("node-2", "node-4")

    def answer():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect() as session:
            session.execute("SET shellcube.use_cubes = off")
            return session.execute(TOTALS).fetchall()

    assert answer() is None
    cluster.start(*CONTROLLERS)
    assert wait_until(answer, 120) == totals(2)


def test_it_is_not_healthy_while_a_gateway_cannot_read_the_state(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.wait_until_healthy()
    cluster.pause(*CONTROLLERS, "gateway-0")
    try:
        cluster.run("release create", "unseen")
        for state in cluster.folder.glob("data/node-*/*/files-v1/0-0-0-*"):
            state.unlink()
        cluster.restart("node-0", "node-1", "node-2")
    finally:
        cluster.resume(*CONTROLLERS, "gateway-0")
    wait_until(lambda: "not ready: gateway-0" in str(cluster.status()["problems"]))


def test_an_addition_that_makes_no_progress_advises_no_repeat(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.kill(*CONTROLLERS)
    assert "need not be added again" in cluster.refusal("node add", "--timeout", 1)


def test_a_drain_that_makes_no_progress_says_so_and_ends(make_cluster):
    cluster = fill(make_cluster(nodes=4, disks=1))
    cluster.kill(*CONTROLLERS)
    for command in "node drain", "node remove":
        assert "nothing has changed for 1 s" in cluster.refusal(command, "--timeout", 1, "node-3")
    cluster.down()
    cluster.run("reset-catalog")
    cluster.up()
    cluster.run("release create", "after")  # It waits until the catalog has the root again.
    began = time.monotonic()
    cluster.run("node remove", "node-3")
    assert time.monotonic() - began >= 20, "a backup had no time to record its pin again"
    assert cluster.query(TOTALS) == totals(1)
