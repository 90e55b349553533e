"""What one node serves of the hard mix, by its threads.

    python one_node.py BIN CLUSTER ROWS SEED STATEMENTS THREADS...

CLUSTER is a local one of three nodes with that generated table, so each has every slice. Two are
stopped. The third gets a core for each thread, and all else gets the cores that it never uses.
Every run has the same statements.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

programs, folder = map(Path, sys.argv[1:3])
rows, seed, statements, *counts = map(int, sys.argv[3:])
cores = sorted(os.sched_getaffinity(0))
settings = folder / "cluster.toml"
CLIENTS_EACH_THREAD, WARMING_STATEMENTS = 4, 800


def run(*words):
    return subprocess.check_output(list(map(str, words)))


def shellcube(*words, on=cores):
    listed = ",".join(map(str, on))
    return run("taskset", "-c", listed, programs / "shellcube", *words, "--cluster", folder)


def workload(count):
    words = ["--mix", "hard", "--rows", rows, "--seed", seed, "--statement-seed", seed + count]
    path = scratch / f"{count}.json"
    path.write_bytes(run(programs / "shellcube-workload", *words, "--statements", count))
    return path


def drive(url, path, clients):
    words = ["--workload", path, "--url", url, "--clients", clients, "--out", scratch / "out"]
    run(programs / "shellcube-drive", *words, "--once", "--warm-up", 0, "--answers", 0)
    return json.loads((scratch / "out/summary.json").read_text())["classes"]["all"]


def idle_seconds(of_cores):
    lines = Path("/proc/stat").read_text().splitlines()
    return sum(int(lines[core + 1].split()[4]) for core in of_cores) / os.sysconf("SC_CLK_TCK")


def measure(threads):
    shellcube("down")
    settings.write_text(re.sub(r"threads = \d+", f"threads = {threads}", settings.read_text()))
    shellcube("up", on=other_cores)
    os.kill(json.loads(shellcube("status", "--json"))["nodes"][0]["pid"], signal.SIGKILL)
    time.sleep(0.5)
    shellcube("start", "--name", "node-0", on=cores[:threads])
    status = json.loads(shellcube("status", "--json"))
    for node in status["nodes"][1:]:
        os.kill(node["pid"], signal.SIGKILL)
    url, clock = status["gateways"][0]["url"], (~status["nodes"][0]["pid"] << 3) | 2
    drive(url, warming, CLIENTS_EACH_THREAD * threads)
    cpu, idle = time.clock_gettime(clock), idle_seconds(cores[:threads])
    figures = drive(url, measured, CLIENTS_EACH_THREAD * threads)
    cpu, idle = time.clock_gettime(clock) - cpu, idle_seconds(cores[:threads]) - idle
    assert figures["failed"] == 0
    rate, each = figures["per_second"], cpu / figures["count"]
    print(
        f"{threads} threads: {rate:.0f} a second, at {1000 * each:.2f} core-ms;",
        f"{rate * each:.2f} cores were the node's, and {rate * idle / figures['count']:.2f} idle",
    )


with contextlib.ExitStack() as ending:
    scratch = Path(ending.enter_context(tempfile.TemporaryDirectory()))
    ending.callback(settings.write_text, settings.read_text())
    ending.callback(shellcube, "down")
    other_cores = cores[max(counts) :] or cores
    os.sched_setaffinity(0, other_cores)
    warming, measured = workload(WARMING_STATEMENTS), workload(statements)
    for count in counts:
        measure(count)
