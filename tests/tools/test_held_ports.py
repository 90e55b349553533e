"""The harness keeps a stopped cluster's ports. It runs in a process of its own, since it takes all
of a network's other ports.
"""

import pytest

from harness import Cluster
from own_network import run_scenario, run_script


def start_beside_a_stopped_cluster(folder):
    (folder / "stopped").mkdir()
    ports = "".join(f"port = {port}\n" for port in range(10000, 32768, 32))
    (folder / "stopped/cluster.toml").write_text(ports)
    stopped, new = Cluster(folder / "stopped"), Cluster(folder / "new")
    stopped.run("status", check=False)
    try:
        with pytest.raises(AssertionError, match="no run of free ports"):
            new.up("--nodes", 10, "--disks", 1)
        stopped.release_ports()
        new.up("--nodes", 10, "--disks", 1)
    finally:
        new.run("down", check=False)


def test_no_cluster_takes_the_ports_of_one_that_is_stopped(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(start_beside_a_stopped_cluster)
