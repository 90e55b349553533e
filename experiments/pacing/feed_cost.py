"""What one part of a load costs among 4,096 slices: bytes sent, CPU time and fresh pages.

    python feed_cost.py BIN SCRATCH FOLDER

FOLDER has generated files and their schema.toml. Part 2 never comes, so nothing is built.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

programs, scratch, folder = sys.argv[1:]


def shellcube(name, *arguments):
    return [f"{programs}/shellcube", name, "--cluster", scratch, *map(str, arguments)]


def output(*command):
    return subprocess.run(shellcube(*command), capture_output=True, text=True).stdout


output("up", "--nodes", 32, "--disks", 64, "--threads", 1)
output("create", f"{folder}/schema.toml")
files = sorted(Path(folder).glob("*.parquet"))
loader = subprocess.Popen(
    shellcube("load", "--table", "visits", "--batch", "a", "--part", "1/2", *files),
    preexec_fn=lambda: os.sched_setaffinity(0, {1}),
    stderr=subprocess.PIPE,
    text=True,
)
assert loader.stderr is not None and any("waiting for part 2" in line for line in loader.stderr)
sockets = subprocess.getoutput("ss --tcp --info --processes --numeric --oneline").splitlines()
own = "".join(line for line in sockets if f"pid={loader.pid}," in line)
sent = sum(map(int, re.findall(r"bytes_acked:(\d+)", own)))
loader.kill()
usage = os.wait4(loader.pid, 0)[2]
print(
    f"sent {sent / 1e6:.0f} MB, user {usage.ru_utime:.2f} s, system {usage.ru_stime:.2f} s,"
    f" {usage.ru_minflt} faults, peak {usage.ru_maxrss >> 10} MiB"
)
output("down")
shutil.rmtree(scratch)
