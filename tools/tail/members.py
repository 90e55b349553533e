"""Samples what a host's members say of themselves, and what their threads spend."""

import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

from tail.machine import Sample

PREFIX = "shellcube_"
PATIENCE_S = 2  # A paused member says nothing.


def metrics(address: str, port: int) -> Sample:
    """Each metric's sum over its labels."""
    sums: Sample = defaultdict(float)
    with suppress(OSError), urlopen(f"http://{address}:{port}/metrics", timeout=PATIENCE_S) as page:
        for line in page.read().decode().splitlines():
            name = line.partition(" ")[0].partition("{")[0]
            if name.startswith(PREFIX) and not name.endswith("_bucket"):
                sums[name.removeprefix(PREFIX)] += float(line.rpartition(" ")[2])
    return sums


def threads(pid: int) -> Sample:
    """The CPU seconds of a process's live threads by their names, and its own with its faults."""
    sums: Sample = defaultdict(float)
    process = Path(f"/proc/{pid}")
    for path in [process, *process.glob("task/*")]:
        with suppress(OSError):
            name, _, rest = (path / "stat").read_text().partition("(")[2].rpartition(")")
            minor, _, major, _, user, system = map(int, rest.split()[7:13])
            seconds = (user + system) / os.sysconf("SC_CLK_TCK")
            if path == process:
                sums |= {"process_s": seconds, "minor_faults": minor, "major_faults": major}
                sums["resident_bytes"] = int(rest.split()[21]) * os.sysconf("SC_PAGESIZE")
            else:
                sums[f"thread_{name}_s"] += seconds
    return sums
