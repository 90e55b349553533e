"""A recovery dies together with its voters, and the witnesses that it gave up return first."""

import os
import re
import signal

import pytest
from test_interrupted_recovery import interrupt, promises
from test_lost_disks import CONTROLLERS

from backed_up import SCHEMA, facts, load, people
from harness import has_ended, wait_until
from held_up import held_up, needs_strace

pytestmark = needs_strace


def without_five_witnesses(make_cluster, count):
    """Gives the cluster, the witnesses, the nodes that run, with a witness first, and the rest."""
    cluster = make_cluster(nodes=count, disks=1, options=("--threads", 1, "--memory-mib", 256))
    cluster.wait_until_healthy()
    nodes = cluster.status()["nodes"]
    witnesses = [node["name"] for node in nodes if node["witness"]]
    cluster.kill(*CONTROLLERS)
    before = set(cluster.folder.glob(states := "data/node-*/*/files-v1/0-0-0-*"))
    cluster.create(SCHEMA.format("visits"))
    holders = {path.parts[-4] for path in set(cluster.folder.glob(states)) - before}
    first = min(holders & set(witnesses))  # Both sides get a copy of the state.
    away = sorted(witnesses, key=lambda name: (name != first, name in holders))[2:]
    cluster.kill(*away)
    others = [node["name"] for node in nodes if node["name"] not in [first, *away]]
    return cluster, witnesses, [first, *others], away


def interrupted(make_cluster, count, spares_the_rest, restarts=True):
    """Every node that runs has promised, and none has the root. The juries then die."""
    cluster, witnesses, running, away = without_five_witnesses(make_cluster, count)
    first = running[0]
    # The vote of this old witness is needed, and it never leaves the node.
    with held_up(cluster.pid(first), "fsync", [cluster.folder / "run"]):
        with cluster.spawn("recover", "--accept-loss") as recovery:
            try:
                wait_until(lambda: all(promises(cluster, node).exists() for node in running))
            finally:
                recovery.kill()
        dead = running
        if spares_the_rest:
            proposal = promises(cluster, first).read_bytes()
            jury = re.findall(rb"\x1a\x09\x0a\x07(.{7})", proposal, re.DOTALL)[-1]  # Seven ids.
            dead = [name for name in running if name in witnesses or int(name[5:]) in jury]
        pids = [cluster.pid(node) for node in dead]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(map(has_ended, pids)))
    if restarts:
        cluster.start(*away, *CONTROLLERS)
    return cluster, dead


def recover_with(cluster, dead):
    cluster.run("start", "--wait", 0, "--name", *dead)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))
    assert "earlier recovery was interrupted" in cluster.run("recover", check=False).stdout
    cluster.kill(*CONTROLLERS)  # Or their commits could outdate the plan.
    cluster.run("recover", "--accept-loss")
    cluster.up()
    cluster.wait_until_healthy()


def test_nodes_with_no_seat_keep_a_batch_from_being_acknowledged(make_cluster):
    cluster, dead = interrupted(make_cluster, 18, spares_the_rest=True)
    batch = "--table", "visits", "--batch", "later", facts(cluster, 1)
    assert "recovery is under way" in cluster.refusal("load", "--timeout", 10, *batch)
    recover_with(cluster, dead)
    cluster.run("load", *batch)
    assert people(cluster, "visits") == [1]


def test_it_undoes_no_later_batch(make_cluster):
    cluster, dead = interrupted(make_cluster, 9, spares_the_rest=False)
    load(cluster, "visits", "later", 1)
    recover_with(cluster, dead)
    assert people(cluster, "visits") == [1]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the batch was undone"),
    reason="bugs/promised-recovery-undoes-a-later-batch.md",
)
def test_a_catalog_that_forgets_that_root_undoes_no_later_batch(make_cluster):
    cluster, _, running, away = without_five_witnesses(make_cluster, 9)
    interrupt(cluster, ["recover", "--accept-loss"], "root", running[:1], running[1:])
    cluster.down()
    cluster.run("reset-catalog")
    servers = [f"catalog-{number}" for number in range(5)]
    cluster.run("start", "--wait", 0, "--name", *servers, *away, *CONTROLLERS)
    load(cluster, "visits", "later", 1)
    cluster.run("start", "--wait", 0, "--name", *running, "gateway-0")
    wait_until(lambda: (cluster.status()["epoch"] or 0) >= 10**6)
    cluster.wait_until_healthy()
    assert people(cluster, "visits") == [1], "the batch was undone"


def test_a_root_on_one_dead_node_undoes_no_later_batch(make_cluster):
    cluster, _, running, away = without_five_witnesses(make_cluster, 9)
    interrupt(cluster, ["recover", "--accept-loss"], "root", running[:1], running[1:])
    cluster.run("start", "--wait", 0, "--name", *away, *CONTROLLERS)
    batch = "--table", "visits", "--batch", "later", facts(cluster, 1)
    is_acknowledged = cluster.run("load", "--timeout", 10, *batch, check=False).returncode == 0
    cluster.run("start", "--wait", 0, "--name", *running)
    wait_until(lambda: (cluster.status()["epoch"] or 0) >= 10**6)
    cluster.wait_until_healthy()
    load(cluster, "visits", "last", 2)
    assert people(cluster, "visits") == ([1, 2] if is_acknowledged else [2])


def test_the_nodes_finish_it_through_a_controller(make_cluster):
    cluster, dead = interrupted(make_cluster, 9, spares_the_rest=False, restarts=False)
    cluster.start(*dead, *CONTROLLERS)
    assert load(cluster, "visits", "later", 1) > 10**6


def test_it_needs_three_witnesses_or_the_catalog(make_cluster):
    cluster, *_ = without_five_witnesses(make_cluster, 9)
    cluster.kill(*(servers := [f"catalog-{number}" for number in range(5)]))
    assert "fewer than three witnesses answer" in cluster.refusal("recover", "--accept-loss")
    cluster.start(*servers)
    cluster.run("recover", "--accept-loss")
