"""`recover` is killed, and the witnesses that it meant to give up come back."""

import contextlib
import os
import signal

import pytest
from test_lost_disks import CONTROLLERS

from backed_up import load, people
from harness import has_ended, wait_until
from held_up import held_up, needs_strace

NODES = [f"node-{number}" for number in range(7)]
pytestmark = needs_strace


def record(cluster, node):
    return cluster.paths(node)[0] / "witness"


def promises(cluster, node):
    return cluster.folder / "run" / f"{node}.promises"


def without_three(make_cluster):
    """Gives the cluster, the four nodes that run and have the state, and the rest."""
    cluster = make_cluster(nodes=7, disks=1)
    cluster.wait_until_healthy()
    cluster.kill(*CONTROLLERS)
    load(cluster, "visits", "one", 1)
    states = list(cluster.folder.glob("data/node-*/*/files-v1/0-0-0-*"))
    last = max(states, key=lambda path: path.stat().st_mtime_ns).name
    holders = {path.parts[-4] for path in states if path.name == last}
    nodes = sorted(NODES, key=lambda node: node not in holders)
    cluster.kill(*nodes[4:])
    return cluster, nodes[:4], nodes[4:]


def hold_up(stack, cluster, node, step):
    """Keeps the node from taking a root, and at the step "promise" from promising too."""
    pid, paths = cluster.pid(node), [record(cluster, node)]
    if step == "promise":
        paths += [f"{promises(cluster, node)}.{id}.tmp" for id in os.listdir(f"/proc/{pid}/task")]
    stack.enter_context(held_up(pid, "openat", paths))


def interrupt(cluster, command, step, reached, others):
    """The command and all those nodes die once `reached` have taken that step."""
    before = {node: record(cluster, node).read_bytes() for node in reached}

    def has_taken(node):
        has_promised = step == "promise" and promises(cluster, node).exists()
        return has_promised or record(cluster, node).read_bytes() != before[node]

    with contextlib.ExitStack() as stack:
        for node in others:
            hold_up(stack, cluster, node, step)
        with cluster.spawn(*command) as recovery:
            wait_until(lambda: all(map(has_taken, reached)))
            recovery.kill()
        pids = [cluster.pid(node) for node in reached + others]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(map(has_ended, pids)))


@pytest.mark.parametrize("step", ["promise", "root"])
def test_one_node_that_it_reached_undoes_no_later_batch(make_cluster, step):
    cluster, (first, *others), away = without_three(make_cluster)
    interrupt(cluster, ["recover", "--accept-loss"], step, [first], others)
    cluster.start(*others, *away, *CONTROLLERS)
    epoch = load(cluster, "visits", "two", 2)
    cluster.up()
    cluster.wait_until_healthy()
    load(cluster, "visits", "three", 3)
    assert people(cluster, "visits") == [1, 2, 3]
    assert (epoch > 10**6) == (step == "root")


def test_a_second_recovery_settles_one_whose_votes_are_out_of_reach(make_cluster):
    cluster, up, away = without_three(make_cluster)
    interrupt(cluster, ["node remove", "--lost-witnesses", *away], "promise", up[:2], up[2:])
    cluster.start(*up[:3], *away)  # Two are for it, one is against, and one is silent.
    assert "earlier recovery was interrupted" in cluster.run("recover", "--accept-loss").stdout
    load(cluster, "visits", "two", 2)
    cluster.up()
    cluster.wait_until_healthy()
    assert people(cluster, "visits") == [1, 2]


def test_only_the_named_nodes_are_given_up(make_cluster):
    cluster, up, away = without_three(make_cluster)
    cluster.start(*away)
    cluster.kill(*up[:3])  # They have the state.
    refusal = cluster.refusal("node remove", "--lost-witnesses", *up[:2], timeout=60)
    assert f"{up[2]} doesn't answer" in refusal
    cluster.up()
    assert people(cluster, "visits") == [1]
