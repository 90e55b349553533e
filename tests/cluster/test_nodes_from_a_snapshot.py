"""Nodes' disks are put back from one snapshot, and the catalog is not."""

import shutil

import pytest

from backed_up import drop, load, people
from harness import wait_until

NODES = [f"node-{number}" for number in range(3)]
CATALOG = [f"catalog-{number}" for number in range(5)]


def save(cluster, folder):
    cluster.pause(*NODES)
    for node in NODES:
        shutil.copytree(cluster.folder / "data" / node, folder / node)
    cluster.resume(*NODES)


def put_back(cluster, folder, *also_started):
    cluster.down()
    for node in NODES:
        shutil.rmtree(cluster.folder / "data" / node)
        shutil.copytree(folder / node, cluster.folder / "data" / node)
    cluster.start(*CATALOG)
    cluster.run("start", "--wait", 0, "--name", *NODES, *also_started)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"][:3]))


@pytest.mark.parametrize("controllers", [[], ["controller-0"]])
def test_recover_goes_on_from_the_snapshot(make_cluster, tmp_path, controllers):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    save(cluster, tmp_path)
    load(cluster, "visits", "two", 3)
    put_back(cluster, tmp_path, *controllers)
    if controllers:  # It tells them of the catalog's root, whose state is gone.
        for old in tmp_path.glob("node-*/*/witness"):
            record = cluster.folder / "data" / old.relative_to(tmp_path)
            wait_until(lambda old=old, record=record: old.read_bytes() != record.read_bytes())
    printed = cluster.run("recover", "--accept-loss").stdout
    assert "Epoch 2 is known to have existed, and is lost" in printed
    cluster.up()
    assert people(cluster, "visits") == [1, 2]
    load(cluster, "visits", "two", 3)
    assert people(cluster, "visits") == [1, 2, 3]


def test_a_purge_reaches_a_node_whose_addition_was_lost(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, disks=1)
    load(cluster, "visits", "one", *range(40))
    save(cluster, tmp_path)
    cluster.run("node add")
    runs = "data/node-4/*/files-v1/1-1-*"
    assert list(cluster.folder.glob(runs))
    put_back(cluster, tmp_path)
    cluster.run("recover", "--accept-loss")
    cluster.up()
    drop(cluster, "visits")
    wait_until(lambda: cluster.status()["purged"])
    assert list(cluster.folder.glob(runs)) == []
    cluster.run("node add", "--name", "node-4")
    cluster.wait_until_healthy()


def test_a_restore_that_was_lost_says_who_gets_no_grant(make_cluster, tmp_path):
    source, cluster = make_cluster(nodes=3, disks=1), make_cluster(nodes=4, disks=1)
    load(source, "visits", "one", 1, 2, 3)
    source.run("user add", "ana")
    source.run("grant", "--user", "ana", "--table", "visits")
    source.run("backup", "--to", tmp_path / "backup")
    save(cluster, tmp_path)
    cluster.run("restore", "--from", tmp_path / "backup")
    put_back(cluster, tmp_path)
    cluster.run("recover", "--accept-loss")
    cluster.up()
    told = cluster.run("restore", "--from", tmp_path / "backup").stderr
    assert "user ana exists already, and gets no grant" in told
