"""Files that could not be read for a moment, on every node, are used again afterwards."""

import os
import subprocess
import time

from harness import wait_until
from small_table import TOTALS, fill, totals

NODES = ["node-0", "node-1", "node-2"]
# So that permissions bind root too.
PLAIN_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.getuid() == 0)


def test_sound_files_outlast_a_moment_in_which_nobody_could_read_them(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.wait_until_healthy()
    folders = [cluster.paths(node)[0] / "files-v1" for node in NODES]

    def slices():
        return [file for folder in folders for file in folder.glob("1-1-*")]

    cluster.run("down", "--name", *NODES)
    unreadable = slices()
    assert unreadable
    for file in unreadable:
        file.chmod(0)
    subprocess.run([*PLAIN_USER, *cluster.command("start", "--name", *NODES)], check=True)
    wait_until(lambda: not any(map(os.path.exists, unreadable)), what="the scrub to set them aside")
    time.sleep(6)  # In which nothing may delete them.

    cluster.run("down", "--name", *NODES)
    for file in slices():
        file.chmod(0o600)
    cluster.start(*NODES)
    cluster.wait_until_healthy(timeout=90)
    assert cluster.query(TOTALS) == totals(1)
