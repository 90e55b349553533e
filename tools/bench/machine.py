"""What the machine has spent, and ways to leave an engine only some of its cores and memory."""

import os
import subprocess
import sys
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

CORES = len(os.sched_getaffinity(0))
HOLDERS = 32
SAMPLE_GAP_S = 0.05

# Should the engine take more than it was left, the kernel ends a holder before any other process.
_HOLD = """
import mmap, pathlib, sys
pathlib.Path("/proc/self/oom_score_adj").write_text("1000")
held = mmap.mmap(-1, int(sys.argv[1]), mmap.MAP_PRIVATE)
held.madvise(mmap.MADV_HUGEPAGE)
for offset in range(0, len(held), mmap.PAGESIZE):
    held[offset] = 1
print(flush=True)
sys.stdin.read()
"""


def _kibibytes(path: str, name: str) -> int:
    """In bytes, a figure that one of /proc's tables gives in KiB."""
    rows = map(str.split, Path(path).read_text().splitlines())
    return 1024 * next(int(row[1]) for row in rows if row[0].rstrip(":") == name)


def available_bytes() -> int:
    return _kibibytes("/proc/meminfo", "MemAvailable")


def bytes_read() -> int:
    """From all disks, since the machine started."""
    return _kibibytes("/proc/vmstat", "pgpgin")


def busy_seconds() -> float:
    """Of all cores, since the machine started."""
    ticks = Path("/proc/stat").read_text().split()[1:8]
    user, nice, system, _idle, _waiting, interrupts, soft_interrupts = map(int, ticks)
    return (user + nice + system + interrupts + soft_interrupts) / os.sysconf("SC_CLK_TCK")


def cpu_seconds(pids: Mapping[str, int]) -> dict[str, float]:
    """What each process has used, together with its living and ended descendants."""
    ticks: dict[int, int] = {}
    children = defaultdict(list)
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = path.read_bytes().rpartition(b")")[2].split()
            ticks[int(path.parent.name)] = sum(map(int, fields[11:15]))
            children[int(fields[1])].append(int(path.parent.name))

    def total(pid: int) -> int:
        return ticks[pid] + sum(map(total, children[pid]))

    return {name: total(pid) / os.sysconf("SC_CLK_TCK") for name, pid in pids.items()}


@contextmanager
def peak_memory(pids: Mapping[str, int]) -> Iterator[dict[str, int]]:
    """Keeps the most bytes that each process was seen to hold, apart from mapped files."""
    peaks = dict.fromkeys(pids, 0)
    done = threading.Event()

    def watch() -> None:
        while not done.wait(SAMPLE_GAP_S):
            for name, pid in pids.items():
                peaks[name] = max(peaks[name], _kibibytes(f"/proc/{pid}/status", "RssAnon"))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield peaks
    finally:
        done.set()
        watcher.join()


def usable_cores() -> int:
    return len(os.sched_getaffinity(0))


@contextmanager
def confined_to(cores: int) -> Iterator[None]:
    """Binds this thread, and the threads and processes that it starts, to at most so many."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(before)[:cores])
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


@contextmanager
def leaving_only(allowed_bytes: int) -> Iterator[Callable[[], bool]]:
    """Occupies the rest of the available memory, so the allowance covers the page cache too.

    Gives a function that says whether the allowance has held so far. This needs no privilege, and
    binds an engine inside this process just as it binds a cluster.
    """
    with ExitStack() as stack:
        holders: list[subprocess.Popen[bytes]] = []

        def hold(processes: int, total: int) -> None:
            if _kibibytes("/proc/meminfo", "SwapTotal"):
                raise RuntimeError("memory can't be held back while swap is on: turn it off first")
            command = [sys.executable, "-c", _HOLD, str(total // processes)]
            for _ in range(processes):
                holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                stack.enter_context(holder)
                stack.callback(holder.kill)
                holders.append(holder)
            for holder in holders[-processes:]:
                assert holder.stdout
                if not holder.stdout.readline():
                    raise RuntimeError("a process that holds memory back was ended")

        # The holders take memory of their own, so the last part is measured again.
        for processes, margin in (HOLDERS, 1 << 30), (1, 0):
            if (excess := available_bytes() - allowed_bytes - margin) > 1 << 20:
                hold(processes, excess)
        yield lambda: all(holder.poll() is None for holder in holders)
