"""Holds the nodes' runs to a budget of page cache, as too little memory would, until it is stopped.

Usage: evict.py BUDGET_MIB CLUSTER_DIR NODE_PID...     (as root, on Linux 6.5 or later)

It drops whole files in turn, which is harsher than the kernel's own choice. It prints what is
cached and what the nodes have read. The nodes don't know of the budget: make SetPaging in
base/paging.cc ignore its argument, to compare announced sections with plain faults.
"""

import ctypes
import itertools
import os
import struct
import sys
import time
from pathlib import Path

PIDFD_OPEN, PROCESS_MADVISE, CACHESTAT, MADV_PAGEOUT = 434, 440, 451, 21
libc = ctypes.CDLL(None)


def cached_bytes(descriptor: int) -> int:
    counts = ctypes.create_string_buffer(40)
    libc.syscall(CACHESTAT, descriptor, ctypes.create_string_buffer(16), counts, 0)
    return struct.unpack_from("Q", counts.raw)[0] * 4096


def mappings(handles: dict[int, int]) -> dict[str, tuple[int, bytes]]:
    found = {}
    for pid, handle in handles.items():
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            begin, end = (int(address, 16) for address in line.split()[0].split("-"))
            found[line.split()[-1]] = handle, struct.pack("QQ", begin, end - begin)
    return found


def read_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().split("read_bytes:")[1].split()[0])


def main() -> None:
    budget = int(sys.argv[1]) << 20
    runs = Path(sys.argv[2]).resolve().glob("data/*/*/files-v1/*-1-*-*-*-*")
    files = {str(path): os.open(path, os.O_RDONLY) for path in runs}
    handles = {pid: libc.syscall(PIDFD_OPEN, pid, 0) for pid in map(int, sys.argv[3:])}
    victims = itertools.cycle(sorted(files, key=hash))
    for turn in itertools.count():
        total = sum(map(cached_bytes, files.values()))
        if turn % 100 == 0:
            mapped = mappings(handles)
            print(f"cached {total >> 20} MiB, read {sum(map(read_bytes, handles)) >> 20} MiB")
        while total > budget:
            path = next(victims)
            total -= cached_bytes(files[path])
            if path in mapped:
                handle, vector = mapped[path]
                libc.syscall(PROCESS_MADVISE, handle, vector, 1, MADV_PAGEOUT, 0)
            os.posix_fadvise(files[path], 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.005)


if __name__ == "__main__":
    main()
