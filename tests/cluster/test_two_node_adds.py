"""Two `node add`s from two copies of the folder give their nodes the same names."""

import fcntl
import os
import shutil
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from small_table import TOTALS, fill, load_small, totals

SMALL = ("--threads", 1, "--memory-mib", 256)


def waits_for_a_lock(pid):
    lines = Path("/proc/locks").read_text().splitlines()
    return any("->" in line and str(pid) in line.split() for line in lines)


@pytest.mark.parametrize("overtaken", [False, True])
def test_a_slow_addition_does_not_take_the_place_of_another(make_cluster, overtaken):
    cluster = fill(make_cluster(nodes=3, disks=1, options=SMALL))
    own = shutil.ignore_patterns("data", "logs", "run")
    copy = Cluster(shutil.copytree(cluster.folder, cluster.folder.with_name("copy"), ignore=own))

    before = (copy.folder / "cluster.toml").read_text()

    # The lock holds the command up after its look at the cluster, as any pause there would.
    lock = os.open(copy.folder, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    slow = copy.spawn("node add", "--count", 3, "--no-wait", *SMALL)
    try:
        wait_until(lambda: waits_for_a_lock(slow.pid))
        if overtaken:
            cluster.run("node add", "--count", 3, *SMALL)
        os.close(lock)
        printed = slow.communicate(timeout=40)
        assert (slow.returncode != 0) == overtaken, printed
        if overtaken:
            assert (copy.folder / "cluster.toml").read_text() == before
        load_small(cluster, "second")
        assert cluster.query(TOTALS) == totals(2)
    finally:
        slow.kill()
        copy.run("down", "--name", "node-3", "node-4", "node-5", check=False)
