"""Samples a machine's cores and links, and slows it down on purpose."""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

SAMPLE_GAP_S = 5

# Takes one core for two thirds of every 6 ms, as a neighbour on the same host would.
_NEIGHBOUR = """
import os, select, sys, time
os.sched_setaffinity(0, [int(sys.argv[1])])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
print(flush=True)
while not select.select([sys.stdin], [], [], 0.002)[0]:
    end = time.monotonic() + 0.004
    while time.monotonic() < end:
        pass
"""

Sample = dict[str, float]


def sample() -> Sample:
    """Totals so far, in seconds of the cores that this process may use, and in bytes.

    `kernel` includes `stolen` and `interrupts`, and `idle` includes `disk_wait`."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    columns = zip(*(map(int, line[1:9]) for line in lines if line[0] in cores), strict=True)
    user, nice, system, idle, waiting, interrupts, soft_interrupts, stolen = (
        sum(column) / os.sysconf("SC_CLK_TCK") for column in columns
    )
    named = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    links = [figures.split() for name, _, figures in named if name.strip() != "lo"]
    # A tunnel's bytes pass through two interfaces.
    received, sent = (max((int(link[at]) for link in links), default=0) for at in (0, 8))
    disks = Path("/proc/diskstats").read_text().splitlines()
    memory = Path("/proc/meminfo").read_text()
    return {
        "time": time.time(),
        "user": user,
        "niced": nice,
        "kernel": system + interrupts + soft_interrupts + stolen,
        "idle": idle + waiting,
        "stolen": stolen,
        "interrupts": interrupts + soft_interrupts,
        "disk_wait": waiting,
        "disk_busy": max((int(disk.split()[12]) for disk in disks), default=0) / 1000,
        "available": 1024 * int(memory.partition("MemAvailable:")[2].split()[0]),
        "received": received,
        "sent": sent,
    }


@contextmanager
def sampling(more: Callable[[], Sample]) -> Iterator[list[Sample]]:
    samples = [sample() | more()]
    is_over = threading.Event()

    def watch() -> None:
        while not is_over.wait(SAMPLE_GAP_S):
            samples.append(sample() | more())

    (watcher := threading.Thread(target=watch)).start()
    try:
        yield samples
    finally:
        is_over.set()
        watcher.join()
        samples.append(sample() | more())


@contextmanager
def slowed() -> Iterator[None]:
    """Leaves a third of each core. It needs the right to real-time scheduling."""
    with ExitStack() as stack:
        for core in os.sched_getaffinity(0):
            command = [sys.executable, "-c", _NEIGHBOUR, str(core)]
            neighbour = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(neighbour)
            assert neighbour.stdout
            if not neighbour.stdout.readline():
                raise PermissionError("a machine can be slowed only by root")
        yield
