"""A cluster on small file systems. It needs mounts of its own: see own_network."""

import contextlib
import shutil
import subprocess

from harness import Cluster


def make_small(disks, folder, mib):
    """Their nodes must be down."""
    for disk in disks:
        kept = shutil.copytree(disk, folder / "kept" / disk.parent.name / disk.name)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "disk", disk], check=True)
        shutil.copytree(kept, disk, dirs_exist_ok=True)


@contextlib.contextmanager
def cluster_on_small_disks(folder, mib):
    """Yields a cluster of three nodes, and their three disks."""
    cluster = Cluster(folder / "cluster")
    try:
        cluster.up("--nodes", 3, "--disks", 1)
        disks = [disk for node in range(3) for disk in cluster.paths(f"node-{node}")]
        cluster.down()
        make_small(disks, folder, mib)
        cluster.up()
        yield cluster, disks
    finally:
        cluster.down()


def leave_room(disks, free_bytes):
    """Adds to the file `other`. A node may take some of the room meanwhile."""
    for disk in disks:
        with open(disk / "other", "ab", buffering=0) as file, contextlib.suppress(OSError):
            file.write(bytes(max(0, shutil.disk_usage(disk).free - free_bytes)))
