"""Every node's disk is put back from one snapshot, and the catalog is not."""

import shutil

import pytest

from backed_up import load, people
from harness import wait_until

NODES = [f"node-{number}" for number in range(3)]
CATALOG = [f"catalog-{number}" for number in range(5)]


@pytest.mark.parametrize("has_controller", [False, True])
def test_recover_goes_on_from_the_snapshot(make_cluster, tmp_path, has_controller):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    cluster.pause(*NODES)
    for node in NODES:
        shutil.copytree(cluster.folder / "data" / node, tmp_path / node)
    cluster.resume(*NODES)
    load(cluster, "visits", "two", 3)
    cluster.down()
    for node in NODES:
        shutil.rmtree(cluster.folder / "data" / node)
        shutil.copytree(tmp_path / node, cluster.folder / "data" / node)

    cluster.start(*CATALOG)
    cluster.run("start", "--wait", 0, "--name", *NODES, *["controller-0"] * has_controller)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))
    if has_controller:  # It tells them of the catalog's root, whose state is gone.
        for node in NODES:
            (old,) = (tmp_path / node).glob("*/witness")
            record = cluster.folder / "data" / old.relative_to(tmp_path)
            wait_until(lambda old=old, record=record: old.read_bytes() != record.read_bytes())
    printed = cluster.run("recover", "--accept-loss").stdout
    assert "Epoch 2 is known to have existed, and is lost" in printed
    cluster.up()
    assert people(cluster, "visits") == [1, 2]
    load(cluster, "visits", "two", 3)
    assert people(cluster, "visits") == [1, 2, 3]
