"""Commands and controllers whose cluster folder is a copy, or older than the cluster."""

import shutil

from test_controller import CATALOG, wait_until_settled

from harness import Cluster, wait_until
from small_table import TOTALS, fill, load_small, totals

WAIT_FOR_NODE = ("wait", "--name", "node-3", "--wait", 1)


def copy_of(cluster, folder):
    folder.mkdir()
    shutil.copy(cluster.folder / "cluster.toml", folder)
    shutil.copytree(cluster.folder / "credentials", folder / "credentials")
    return Cluster(folder)


def test_a_copy_of_the_folder_starts_and_stops_no_running_member(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1))
    pids = [member["pid"] for member in cluster.status()["catalog"]]
    copy = copy_of(cluster, tmp_path / "copy")
    try:
        for command in (["up"], ["start"], ["start", "--name", "node-0"]):
            assert "not from this folder" in copy.refusal(*command), command
        assert "was not stopped" in copy.run("down").stderr
        cluster.pause("catalog-0")
        assert "cannot listen" in copy.refusal("run", "--name", "catalog-0", timeout=60)
    finally:
        cluster.resume("catalog-0")
        copy.run("down", check=False)
    load_small(cluster, "second")
    cluster.wait_until_healthy()
    assert [member["pid"] for member in cluster.status()["catalog"]] == pids


def test_nodes_that_the_configuration_lacks_are_still_heard(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1))
    stale = copy_of(cluster, tmp_path / "stale")
    cluster.run("node add", "--count", 3)
    wait_until_settled(cluster)
    assert "nothing to recover" in stale.run("recover", "--accept-loss").stdout

    # The controllers read their configuration when only these three existed.
    cluster.run("node remove", "node-0", "node-1", "node-2")
    assert "nothing to recover" in stale.run("recover", "--accept-loss").stdout
    cluster.run("down", "--name", *CATALOG)
    cluster.run("reset-catalog")
    cluster.start(*CATALOG)
    load_small(cluster, "second")
    assert cluster.query(TOTALS) == totals(2)


def test_rekey_does_not_finish_while_a_node_has_only_the_old_keys(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, disks=1)
    cluster.run("down", "--name", "node-3")
    host = copy_of(cluster, tmp_path / "host")
    cluster.run("rekey")
    cluster.run("restart", "--name", *CATALOG)
    for step in (2, 3):
        wait_until(lambda step=step: f"Step {step}" in cluster.run("rekey", check=False).stdout)
    cluster.run("restart")
    try:
        host.run("start", "--name", "node-3", "--wait", 0)
        wait_until(lambda: "it does not answer" not in host.run(*WAIT_FOR_NODE, check=False).stderr)
        assert "still accepted by node-3." in cluster.refusal("rekey")
    finally:
        host.run("down", "--name", "node-3")
    assert "Finished" in cluster.run("rekey").stdout
