"""The nodes that a recovery reached all die, and the witnesses that it gave up return first."""

import pytest
from test_interrupted_recovery import INTERRUPTED, RECOVER, finish, kill_at
from test_lost_disks import CONTROLLERS, epoch_served, launch, wait_for_problem

from backed_up import SCHEMA, facts, load, people
from harness import wait_until
from rivals import rivals, state_with

CATALOG = [f"catalog-{number}" for number in range(5)]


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


def files(cluster, nodes):
    return {path for node in nodes for path in cluster.paths(node)[0].glob("files-v1/*")}


def test_a_node_that_is_no_witness_tells_of_an_unfinished_recovery(make_cluster):
    cluster, witnesses, running, away = without_five_witnesses(make_cluster, 9)
    kill_at(cluster, "recover.pending")
    cluster.kill(*(dead := [node for node in running if node in witnesses]))
    launch(cluster, *away, *CONTROLLERS)
    wait_for_problem(cluster, INTERRUPTED, 0)
    batch = "--table", "visits", "--batch", "later", facts(cluster, 1)
    assert "recovery" in cluster.refusal("load", "--timeout", 10, *batch)
    launch(cluster, *dead)
    finish(cluster)
    cluster.run("load", *batch)
    assert people(cluster, "visits") == [1]


def test_an_unfinished_one_undoes_no_later_batch(make_cluster):
    cluster, _, running, away = without_five_witnesses(make_cluster, 9)
    kill_at(cluster, "recover.pending")
    cluster.kill(*running, "gateway-0")  # It may have heard of the recovery, and would tell of it.
    cluster.start(*away, *CONTROLLERS, "gateway-0")
    load(cluster, "visits", "later", 1)
    launch(cluster, *running)
    wait_for_problem(cluster, "shellcube recover", 1)
    finish(cluster)
    assert people(cluster, "visits") == [1]


def test_the_catalog_keeps_the_old_witnesses_from_going_on(make_cluster):
    cluster, _, running, away = without_five_witnesses(make_cluster, 9)
    kill_at(cluster, "recover.entered")
    cluster.kill(*running)
    launch(cluster, *away, *CONTROLLERS)
    batch = "--table", "visits", "--batch", "later", facts(cluster, 1)
    cluster.refusal("load", "--timeout", 10, *batch)
    cluster.up()
    cluster.wait_until_healthy()
    assert load(cluster, "visits", "last", 2) > 10**6
    assert people(cluster, "visits") == [2]


@pytest.mark.parametrize(("kept", "person"), [("later", 1), ("recovered", 2)])
def test_a_catalog_that_forgets_that_root_undoes_no_batch_unasked(make_cluster, kept, person):
    cluster, _, running, away = without_five_witnesses(make_cluster, 9)
    cluster.run(*RECOVER)
    load(cluster, "visits", "recovered", 2)
    cluster.down()
    cluster.run("reset-catalog")
    launch(cluster, *CATALOG, *away, *CONTROLLERS)
    load(cluster, "visits", "later", 1)
    runs = {path.name for path in files(cluster, [*running, *away]) if path.name.startswith("1-1-")}

    launch(cluster, *running, "gateway-0")
    assert "of incarnation 0" in wait_for_problem(cluster, "has another history", 1)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))
    wait_until(lambda: epoch_served(cluster) is None)
    cluster.refusal("load", "--timeout", 5, "--table", "visits", "--batch", "b", facts(cluster, 3))
    listed = rivals(cluster)
    assert len(listed) == 2
    state = state_with(listed, f"the load of batch '{kept}' into visits")
    assert "may have been acknowledged" in listed[state]
    assert any(node in listed[state] for node in (away if kept == "later" else running))
    assert runs <= {path.name for path in files(cluster, [*running, *away])}

    assert "can't go on from a state 'none'" in cluster.refusal(*RECOVER, "--state", "none")
    cluster.run(*RECOVER, "--state", state)
    cluster.up()
    cluster.wait_until_healthy()
    assert people(cluster, "visits") == [person]


def test_it_needs_three_witnesses_or_the_catalog(make_cluster):
    cluster, *_ = without_five_witnesses(make_cluster, 9)
    cluster.kill(*CATALOG)
    assert "fewer than three witnesses answer" in cluster.refusal("recover", "--accept-loss")
    cluster.start(*CATALOG)
    cluster.run("recover", "--accept-loss")
