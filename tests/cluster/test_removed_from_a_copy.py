"""`node remove` erases a local node's disks, or else says that they are still to be erased."""

import shutil

import pytest

from harness import Cluster
from small_table import fill


@pytest.mark.parametrize("from_copy", [False, True])
def test_a_dead_node_is_erased_or_the_operator_is_told(make_cluster, from_copy):
    cluster = fill(make_cluster(nodes=4, disks=1))
    (disk,) = cluster.paths("node-3")
    cluster.kill("node-3")
    operator = cluster
    if from_copy:
        busy = shutil.ignore_patterns("gateway-0", "catalog-?", "node-[012]")
        copy = shutil.copytree(cluster.folder, cluster.folder.with_name("copy"), ignore=busy)
        operator = Cluster(copy)
    printed = operator.run("node remove", "node-3").stdout
    assert "erase its disks" in printed if from_copy else not disk.exists()
