"""Five nodes, each held to one core, under 250 clients: p99 when quiet, during a load with a loader
on each node's core, and during a repair. Needs root, to outweigh whatever else the machine runs.

    python one_core_nodes.py BIN CLUSTER WORKLOAD FIRST_CORE load NIGHT_FOLDER...
    python one_core_nodes.py BIN CLUSTER WORKLOAD FIRST_CORE repair

CLUSTER has been made with `up --nodes 5 --threads 1`, loaded and stopped. RATE sets fixed arrivals.
"""

import csv
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

programs, cluster, workload, first_core, mode, *nights = sys.argv[1:]
NODE_CORES = range(int(first_core), int(first_core) + 5)
OTHER_CORES = set(range(int(first_core) - 3, int(first_core)))


def shellcube(name, *arguments):
    return [f"{programs}/shellcube", name, "--cluster", cluster, *map(str, arguments)]


def status():
    return json.loads(subprocess.run(shellcube("status", "--json"), capture_output=True).stdout)


def place(pid, cores):
    Path(f"/proc/{pid}/autogroup").write_text("-20")
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), cores)


def spawn(command, cores):
    def prepare():
        os.setsid()
        place(os.getpid(), cores)

    return subprocess.Popen(command, preexec_fn=prepare, stdout=subprocess.DEVNULL)


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


def load():
    batch = f"night-{time.time():.0f}"
    loaders = [
        spawn(
            shellcube("load", "--table", "visits", "--batch", batch, "--part", f"{i + 1}/5", night),
            {NODE_CORES[i]},
        )
        for i, night in enumerate(nights)
    ]
    shares, used = [], 0
    while loaders[1].poll() is None:
        before, used = used, cpu_seconds(loaders[1].pid)
        shares.append(round(100 * (used - before)))
        if shares[-2:] == [0, 0] and any(shares) and marks[-1][0] == "load":
            mark("building")
        time.sleep(1)
    assert all(loader.wait() == 0 for loader in loaders)
    print("a loader's share of its core, by second:", shares)


def repair():
    os.kill(report["nodes"][4]["pid"], signal.SIGKILL)
    time.sleep(4)
    mark("one dead")
    time.sleep(12)
    mark("repair")
    while status()["under_replicated"]:
        time.sleep(1)


def mark(name):
    marks.append((name, time.time()))


os.sched_setaffinity(0, OTHER_CORES)
subprocess.run(shellcube("up"), check=True, stdout=subprocess.DEVNULL)
report = status()
for node, core in zip(report["nodes"], NODE_CORES, strict=False):
    place(node["pid"], {core})
for member in report["gateways"] + report["catalog"] + report["controllers"]:
    place(member["pid"], OTHER_CORES)

out = tempfile.mkdtemp()
seconds = int(os.environ.get("SECONDS_IN_ALL", 40))
rate = ["--rate", os.environ["RATE"]] if "RATE" in os.environ else []
driver = spawn(
    [f"{programs}/shellcube-drive", "--workload", workload, "--url", report["gateways"][0]["url"]]
    + ["--duration", str(seconds), "--out", out, *rate],
    OTHER_CORES,
)
marks = []
time.sleep(5)
mark("quiet")
time.sleep(7)
mark(mode)
load() if mode == "load" else repair()
mark("after")
driver.wait()
subprocess.run(shellcube("down"), stdout=subprocess.DEVNULL)

with open(f"{out}/log.csv") as log:
    rows = list(csv.DictReader(log))
times = [
    (int(row["due_us"]) / 1e6, (int(row["done_us"]) - int(row["due_us"])) / 1e3) for row in rows
]
marks.append(("end", max(due for due, _ in times)))
for (name, start), (_, end) in zip(marks, marks[1:], strict=False):
    taken = sorted(ms for due, ms in times if start <= due < end)
    if taken:
        p50, p99 = taken[len(taken) // 2], taken[len(taken) * 99 // 100]
        rate = len(taken) / (end - start)
        print(f"{name:9} {end - start:5.1f} s {rate:5.0f}/s  p50 {p50:5.0f}  p99 {p99:5.0f} ms")
worst = {}
for due, ms in times:
    second = int(due - marks[0][1])
    worst[second] = max(worst.get(second, 0), round(ms))
print("slowest, by second:", [worst[s] for s in sorted(worst) if s >= 0])
print("failed:", sum(bool(row["error"]) for row in rows))
