"""`recover` is killed, and the witnesses that it meant to give up come back."""

import pytest
from test_lost_disks import CONTROLLERS, epoch_served, launch, wait_for_problem

from backed_up import facts, load, people
from harness import wait_until
from points import Held, point

NODES = [f"node-{number}" for number in range(7)]
RECOVER = "recover", "--accept-loss"
INTERRUPTED = "a recovery is under way, or was interrupted"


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


def kill_at(cluster, step, command=RECOVER):
    with point(step) as watched, cluster.spawn(*command) as recovery:
        watched.reached(recovery.pid).kill()


def reach_only(cluster, reached, command=RECOVER):
    """The command ends once those nodes have its pending root. The others fail to sync it."""
    pids = [cluster.pid(node) for node in reached]
    with point("recover.node_takes", when=lambda pid: pid not in pids, then=Held.fail):
        assert "may be unfinished" in cluster.refusal(*command)


def finish(cluster):
    """Runs it again, once every node answers."""
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))
    assert "earlier recovery was interrupted" in cluster.run(*RECOVER).stdout
    cluster.up()
    cluster.wait_until_healthy()


@pytest.mark.parametrize("step", ["stored", "checked", "entered", "published"])
def test_it_has_no_effect_until_it_is_entered_and_all_of_it_afterwards(make_cluster, step):
    cluster, up, _ = without_three(make_cluster)
    kill_at(cluster, f"recover.{step}")
    cluster.kill(*up)
    cluster.up()
    assert (load(cluster, "visits", "two", 2) > 10**6) == (step in ("entered", "published"))
    cluster.wait_until_healthy()
    assert people(cluster, "visits") == [1, 2]


@pytest.mark.parametrize("restarts", [False, True])
def test_nodes_never_finish_it_by_themselves(make_cluster, restarts):
    cluster, up, _ = without_three(make_cluster)
    kill_at(cluster, "recover.pending")
    if restarts:
        cluster.kill(*up)
    launch(cluster, *NODES, *CONTROLLERS)
    assert "run it again" in wait_for_problem(cluster, INTERRUPTED, 1)
    batch = "--table", "visits", "--batch", "two", facts(cluster, 2)
    assert INTERRUPTED in cluster.refusal("load", "--timeout", 10, *batch)
    assert epoch_served(cluster) is None
    finish(cluster)
    cluster.run("load", *batch)
    assert people(cluster, "visits") == [1, 2]


def test_one_node_that_it_reached_undoes_no_later_batch(make_cluster):
    cluster, (first, *others), away = without_three(make_cluster)
    reach_only(cluster, [first])
    cluster.kill(first, *others, "gateway-0")  # Any of them may have heard of it from the first.
    cluster.start(*others, *away, *CONTROLLERS, "gateway-0")
    assert load(cluster, "visits", "two", 2) == 2
    launch(cluster, first)
    wait_for_problem(cluster, "shellcube recover", 2)
    finish(cluster)
    load(cluster, "visits", "three", 3)
    assert people(cluster, "visits") == [1, 2, 3]


def test_a_second_recovery_settles_one_that_reached_half_of_the_nodes(make_cluster):
    cluster, up, away = without_three(make_cluster)
    reach_only(cluster, up[:2], ["node remove", "--lost-witnesses", *away])
    cluster.kill(up[3])
    launch(cluster, *away)
    wait_until(lambda: [node["state"] for node in cluster.status()["nodes"]].count("down") == 1)
    assert "earlier recovery was interrupted" in cluster.run(*RECOVER).stdout
    load(cluster, "visits", "two", 2)
    cluster.up()
    cluster.wait_until_healthy()
    assert people(cluster, "visits") == [1, 2]


@pytest.mark.parametrize("order", ["pending", "published"])
def test_lost_replies_to_either_order_lose_nothing(make_cluster, order):
    """Each node syncs the root, and dies before it answers."""
    cluster, *_ = without_three(make_cluster)
    before = "recover.checked" if order == "pending" else "recover.entered"
    with point(before) as watched, cluster.spawn(*RECOVER) as recovery:
        held = watched.reached(recovery.pid)
        with point("recover.node_answers", then=Held.kill):
            held.go()
            assert "may be unfinished" in recovery.communicate(timeout=60)[1]
    launch(cluster, *NODES)
    if order == "pending":
        finish(cluster)
    cluster.up()
    assert load(cluster, "visits", "two", 2) > 10**6
    assert people(cluster, "visits") == [1, 2]


@pytest.mark.parametrize("step", ["stored", "checked"])
def test_a_paused_one_undoes_no_batch_that_was_loaded_meanwhile(make_cluster, step):
    cluster, _, away = without_three(make_cluster)
    with point(f"recover.{step}") as watched, cluster.spawn(*RECOVER) as recovery:
        held = watched.reached(recovery.pid)
        cluster.start(*away)
        load(cluster, "visits", "two", 2)
        held.go()
        assert "has committed since" in recovery.communicate(timeout=60)[1]
    cluster.run(*RECOVER)
    cluster.up()
    assert people(cluster, "visits") == [1, 2]


# The format 1, and one takeover with a root of version 1,000,005, as 0.4.1 wrote them.
PROMISE = bytes.fromhex("0801 1206 0a04 10c5843d")


@pytest.mark.parametrize("contents", [PROMISE, b"damaged"], ids=["sound", "damaged"])
def test_a_promise_of_0_4_1_waits_for_the_operator(make_cluster, contents):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1)
    cluster.kill("node-0")
    (cluster.folder / "run" / "node-0.promises").write_bytes(contents)
    launch(cluster, "node-0")
    wait_for_problem(cluster, INTERRUPTED, 1)
    finish(cluster)
    cluster.restart("node-0")
    load(cluster, "visits", "two", 2)
    assert people(cluster, "visits") == [1, 2]


def test_only_the_named_nodes_are_given_up(make_cluster):
    cluster, up, away = without_three(make_cluster)
    cluster.start(*away)
    cluster.kill(*up[:3])  # They have the state.
    refusal = cluster.refusal("node remove", "--lost-witnesses", *up[:2], timeout=60)
    assert f"{up[2]} doesn't answer" in refusal
    cluster.up()
    assert people(cluster, "visits") == [1]
