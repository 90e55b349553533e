"""A node that answers, but can't build, costs only time."""

import ctypes
import os
import shutil

from conftest import cluster_factory
from harness import Cluster
from needs import require
from own_network import run_scenario, run_script
from small_table import TOTALS, fill, load_small, totals


def test_a_load_does_without_a_node_that_has_lost_its_key(make_cluster, tmp_path):
    cluster, host = make_cluster(disks=1), Cluster(tmp_path)
    cluster.run("down", "--name", "node-2")
    shutil.copytree(cluster.folder / "credentials", tmp_path / "credentials")
    shutil.copy(cluster.folder / "cluster.toml", tmp_path)
    (tmp_path / "data").mkdir()
    shutil.move(cluster.folder / "data/node-2", tmp_path / "data/node-2")
    try:
        host.run("start", "--name", "node-2")
        fill(cluster).wait_until_healthy()
        (tmp_path / "credentials/node.key").unlink()
        load_small(cluster, "second")
        assert cluster.query(TOTALS) == totals(2)
    finally:
        host.run("down", "--name", "node-2")


def withdraw_beside_a_hung_disk(_folder):
    libc = ctypes.CDLL(None)
    with cluster_factory() as make:
        cluster = fill(make())
        cluster.wait_until_healthy()
        disk, device = bytes(cluster.paths("node-2")[1]), os.open("/dev/fuse", os.O_RDWR)
        options = b"fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other" % device
        assert libc.mount(b"hung", disk, b"fuse", 0, options) == 0  # Nothing ever answers.
        try:
            cluster.run("withdraw", "--table", "visits", *range(500), timeout=240)
            assert cluster.query("SELECT count(*) FROM visits") == [(1500,)]
        finally:
            os.close(device)
            libc.umount2(disk, 2)


def test_a_withdrawal_outlasts_a_hung_disk(tmp_path):
    require(os.access("/dev/fuse", os.R_OK | os.W_OK), "/dev/fuse")
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(withdraw_beside_a_hung_disk)
