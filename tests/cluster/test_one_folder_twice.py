"""Two of a node's disks are one folder, through a link. Only one of them is used."""

import shutil
import time

from small_table import TOTALS, fill, load_small, totals

NODES = ["node-0", "node-1", "node-2"]


def test_the_second_disk_is_named_and_spoils_no_file(make_cluster):
    cluster = make_cluster(nodes=3, disks=2)
    cluster.run("down", "--name", *NODES)
    for node in NODES:
        first, second = cluster.paths(node)
        shutil.rmtree(second)
        second.symlink_to(first)
    cluster.start(*NODES)
    fill(cluster)
    for number in range(3):
        load_small(cluster, f"batch-{number}")
    assert cluster.query(TOTALS) == totals(4)
    for node in cluster.status()["nodes"]:
        assert node["damaged_files"] == 0
        assert "the same folder" in node["disks"][1]["failure"]


def test_a_link_that_is_made_while_the_node_runs_spoils_no_file(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=2))
    cluster.wait_until_healthy()
    first, second = cluster.paths("node-0")
    second.rename(f"{second}.old")
    second.symlink_to(first)
    for number in range(4):
        load_small(cluster, f"batch-{number}")
        time.sleep(2)
    assert cluster.query(TOTALS) == totals(5)
    assert [node["damaged_files"] for node in cluster.status()["nodes"]] == [0, 0, 0]
