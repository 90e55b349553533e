"""`node remove` finishes although one of a local node's disks is a mount point."""

import subprocess

from conftest import cluster_factory
from own_network import run_scenario, run_script
from small_table import fill


def scenario(_folder):
    with cluster_factory() as make:
        cluster = make()
        writable, read_only = cluster.paths("node-4"), cluster.paths("node-3")
        mounts = writable[0], read_only[0]
        for disk in mounts:
            subprocess.run(["mount", "-t", "tmpfs", "disk", disk], check=True)
        fill(cluster).wait_until_healthy()

        assert "erase" not in cluster.run("node remove", "node-4").stdout
        assert not any(writable[0].iterdir()) and not writable[1].exists()

        cluster.kill("node-3")
        subprocess.run(["mount", "-o", "remount,ro", read_only[0]], check=True)
        assert "erase its disks" in cluster.run("node remove", "node-3").stdout
        assert not read_only[1].exists()

        cluster.wait_until_healthy()
        for disk in mounts:
            subprocess.run(["umount", disk], check=True)


def test_a_node_with_a_mounted_disk_is_removed(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(scenario)
