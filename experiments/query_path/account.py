"""Where a local cluster's cores go under a workload: each kind of thread's CPU a statement.

Usage: account.py BIN CLUSTER SECONDS DRIVE_ARGUMENT...

It also samples how many threads of each node, and of the driver, want a core.
"""

import collections
import contextlib
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

programs, folder = map(Path, sys.argv[1:3])
seconds = float(sys.argv[3])
WARM_UP = 3


def family(pid):
    yield pid
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in listing.read_text().split():
            yield from family(child)


def threads(roles):
    for pid, role in roles.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text().strip()
                yield pid, role if role in name or "shellcube" in name else f"{role}/{name}", task


def cpu_ns(roles):
    """Network threads, and the rest of each role, whose threads come and go."""
    used = collections.Counter()
    for pid, role in roles.items():
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
            used[role] += (int(fields[11]) + int(fields[12])) * 10**7
    for pid, name, task in threads(roles):
        if name.endswith("/network"):
            ns = int((task / "schedstat").read_text().split()[0])
            used.update({name: ns, roles[pid]: -ns})
    used["idle"] = int(Path("/proc/stat").read_text().split()[4]) * 10**7
    return used


def runnable(tasks):
    counts = collections.Counter()
    for pid, name, task in tasks:
        with contextlib.suppress(OSError):
            if (task / "stat").read_text().rpartition(") ")[2][0] == "R":
                counts[pid if name == "node/query" else name] += 1
    return counts


status = json.loads(
    subprocess.check_output([programs / "shellcube", "status", "--json", "--cluster", folder])
)
with tempfile.TemporaryDirectory() as out:
    words = [programs / "shellcube-drive", "--out", out, "--answers", 0, "--warm-up", WARM_UP]
    words += ["--url", status["gateways"][0]["url"], "--duration", seconds + 1, *sys.argv[4:]]
    driver = subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL)
    time.sleep(WARM_UP + 1)
    roles = dict.fromkeys(family(status["gateways"][0]["pid"]), "postgres")
    roles |= {status["gateways"][0]["pid"]: "gateway", driver.pid: "drive"}
    roles |= {node["pid"]: "node" for node in status["nodes"]}
    scanning = {pid: role for pid, role in roles.items() if role in ("node", "drive")}
    before, start, samples = cpu_ns(roles), time.time(), []
    while time.time() < start + seconds:
        samples.append(runnable(threads(scanning)))
        time.sleep(0.05)
    used, end = cpu_ns(roles) - before, time.time()
    driver.wait()
    with open(f"{out}/log.csv") as log:
        done = sum(start <= int(run["done_us"]) / 1e6 < end for run in csv.DictReader(log))
    figures = json.loads(Path(out, "summary.json").read_text())["classes"]["all"]

idle = used["idle"] / 1e9 / (end - start) / os.cpu_count()
print(
    f"{done / (end - start):.0f}/s p50={figures['p50_ms']:.0f} p99={figures['p99_ms'] or -1:.0f}",
    f"idle={idle:.0%}",
    " ".join(f"{name}={ns / done / 1e6:.2f}" for name, ns in used.most_common(7)),
)
busy = [sum(sample[node["pid"]] for sample in samples) / len(samples) for node in status["nodes"]]
asleep = [sum(sample[node["pid"]] == 0 for sample in samples) for node in status["nodes"]]
print(
    f" runnable: nodes {min(busy):.1f}-{max(busy):.1f},",
    f"none {sum(asleep) / len(asleep) / len(samples):.0%} of the time,",
    f"driver {sum(sample['drive'] for sample in samples) / len(samples):.1f}",
)
