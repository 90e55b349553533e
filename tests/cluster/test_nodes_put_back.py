"""Nodes are put back from a snapshot while the controllers, which remember more, keep running."""

from test_controller import copy_disks

from harness import wait_until
from query_facts import wait_for_clean_up
from small_table import fill

NODES = ["node-0", "node-1", "node-2"]


def test_clean_up_spares_old_runs_whose_successors_are_lost(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.wait_until_healthy()
    restores = [copy_disks(cluster, name, tmp_path) for name in NODES]

    def runs():
        return set(cluster.folder.glob("data/node-*/*/files-v1/1-1-*"))

    snapshot = runs()
    assert snapshot
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(500))
    wait_until(lambda: cluster.status()["purged"])
    cluster.kill(*NODES)
    for restore in restores:
        restore()
    cluster.run("start", "--wait", 0)
    wait_until(lambda: (now := cluster.status())["epoch"] and now["unavailable"])
    wait_for_clean_up(cluster, rounds=3)
    assert snapshot <= runs()
