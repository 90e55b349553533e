"""Throughput, idle cores and each kind of thread's CPU a query, by the nodes' `threads`.

Usage: threads.py BIN CLUSTER WORKLOAD THREADS...

CLUSTER is a loaded local cluster. It is restarted for each number, and left running as it was.
"""

import collections
import csv
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

programs, folder, workload = map(Path, sys.argv[1:4])


def shellcube(*words):
    return subprocess.check_output([programs / "shellcube", *words, "--cluster", folder])


def family(pid):
    yield pid
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in listing.read_text().split():
            yield from family(child)


def cpu_ns(pids):
    used = collections.Counter()
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").glob("*"):
            name = (task / "comm").read_text().strip()
            used[name] += int((task / "schedstat").read_text().split()[0])
    used["idle"] = int(Path("/proc/stat").read_text().split()[4]) * 10**7
    return used


def measure(label, clients, seconds):
    status = json.loads(shellcube("status", "--json"))
    with tempfile.TemporaryDirectory() as out:
        words = [programs / "shellcube-drive", "--workload", workload, "--out", out]
        words += ["--url", status["gateways"][0]["url"], "--clients", clients]
        words += ["--warm-up", 3, "--duration", seconds + 1]
        driver = subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL)
        time.sleep(3.5)
        members = status["nodes"] + status["gateways"]
        pids = [driver.pid, *(pid for member in members for pid in family(member["pid"]))]
        before, start = cpu_ns(pids), time.time()
        time.sleep(seconds)
        used, end = cpu_ns(pids) - before, time.time()
        driver.wait()
        with open(f"{out}/log.csv") as log:
            done = sum(start <= int(run["done_us"]) / 1e6 < end for run in csv.DictReader(log))
        figures = json.loads(Path(out, "summary.json").read_text())["classes"]["all"]
    costs = " ".join(f"{name}={ns / done / 1e6:.2f}" for name, ns in used.most_common(6))
    print(
        f"{label} clients={clients} {done / (end - start):.0f}/s",
        f"p50={figures['p50_ms']:.1f} p99={figures['p99_ms']:.0f} core-ms: {costs}",
    )


def restart(settings):
    shellcube("down")
    (folder / "cluster.toml").write_text(settings)
    shellcube("up")


original = (folder / "cluster.toml").read_text()
try:
    for threads in sys.argv[4:]:
        restart(original.replace("role = 'node'", f"role = 'node'\nthreads = {threads}"))
        measure(f"threads={threads}", 250, 6)
        measure(f"threads={threads}", 1, 1)
finally:
    restart(original)
