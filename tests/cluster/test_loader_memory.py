"""What a loader holds of a file with many long labels, where memory is short."""

import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from drawn_tables import declare
from needs import needs

pytestmark = [needs(os.geteuid() == 0, "root, for mounts"), pytest.mark.quiet]

LABELS, LABEL_BYTES = 200_000, 1000
# In mounts of its own, it finds the limit that a container would have. Nothing enforces that.
TOLD_A_LIMIT = """mount -t tmpfs limits /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
echo "$0" | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.max && exec "$@" """


@pytest.fixture(scope="module")
def load(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    path = cluster.folder / "notes.csv"
    with path.open("w") as file:
        file.write("id,note\n")
        file.writelines(f"{i},{i:0{LABEL_BYTES}}\n" for i in range(LABELS))

    def load(table, memory_bytes):
        """Gives its message, its peak, and the facts that the table then has."""
        declare(cluster, table, "id bigint", levels=["note text"])
        command = cluster.command("load", "--table", table, "--batch", "b", path)
        limited = ["unshare", "--mount", "sh", "-c", TOLD_A_LIMIT, str(memory_bytes), *command]
        peak = 0
        with subprocess.Popen(limited, stderr=subprocess.PIPE, text=True) as loader:
            while loader.poll() is None:
                peak = max(peak, peak_bytes(loader.pid))
                time.sleep(0.01)
            told = loader.stderr.read()
        return told, peak, cluster.query(f"SELECT count(*) FROM {table}")[0][0]

    return load


def peak_bytes(pid):
    found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(found[1]) * 1024 if found else 0


def test_a_loader_keeps_to_half_of_its_memory_with_its_labels(load):
    told, peak, facts = load("t", 4 * LABELS * LABEL_BYTES)
    assert facts == LABELS, told
    assert LABELS * LABEL_BYTES < peak <= 2 * LABELS * LABEL_BYTES


def test_labels_that_cannot_fit_are_refused(load):
    told, _, facts = load("u", LABELS * LABEL_BYTES)
    assert facts == 0
    assert "over half of this loader's 190 MiB" in told
