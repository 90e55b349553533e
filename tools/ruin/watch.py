"""What a local cluster's processes use, as the kernel tells it."""

import contextlib
import os
import threading
from collections.abc import Iterator
from pathlib import Path


def resident_mib(pid: int) -> float:
    """Apart from mapped files, which the kernel can take back."""
    _, resident, of_files, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
    return (resident - of_files) * os.sysconf("SC_PAGESIZE") / 2**20


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def peaks(pids: dict[str, int]) -> Iterator[dict[str, float]]:
    """The most MiB that each process has had so far, sampled every 2 ms."""
    most = dict.fromkeys(pids, 0.0)
    stop = threading.Event()

    def sample() -> None:
        while not stop.wait(0.002):
            for name, pid in pids.items():
                most[name] = max(most[name], resident_mib(pid))

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield most
    finally:
        stop.set()
        sampler.join()
