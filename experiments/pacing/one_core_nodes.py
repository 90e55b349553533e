"""Nodes held to one core each, under 250 clients: p99 when quiet, and during each of some events.
Needs root, to outweigh whatever else the machine runs.

    python one_core_nodes.py BIN CLUSTER WORKLOAD FIRST_CORE EVENT...

An event is `add`, `lose:N`, which kills N neighbours, or `load:FOLDER`, where FOLDER has a folder
of a night's files for each node's core. CLUSTER has been made with `up --threads 1`, loaded and
stopped. RATE sets fixed arrivals, and SECONDS_IN_ALL must cover all the events.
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

programs, cluster, workload, first_core, *events = sys.argv[1:]
FIRST_CORE = int(first_core)
OTHER_CORES = {FIRST_CORE - 2, FIRST_CORE - 1}
QUIET_SECONDS = 7


def shellcube(name, *arguments):
    return [f"{programs}/shellcube", *name.split(), "--cluster", cluster, *map(str, arguments)]


def status():
    return json.loads(subprocess.run(shellcube("status", "--json"), capture_output=True).stdout)


def place(pid, cores):
    Path(f"/proc/{pid}/autogroup").write_text("-20")
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), cores)


def place_nodes():
    for core, node in enumerate(status()["nodes"], FIRST_CORE):
        place(node["pid"], {core})


def spawn(command, cores):
    def prepare():
        os.setsid()
        place(os.getpid(), cores)

    return subprocess.Popen(command, preexec_fn=prepare, stdout=subprocess.DEVNULL)


def wait_for(*figures):
    while any(map(status().get, figures)):
        time.sleep(0.5)


def load(folder):
    mark("load")
    parts = sorted(Path(folder).iterdir())
    batch = ("--table", "visits", "--batch", f"night-{time.time():.0f}")
    loaders = [
        spawn(
            shellcube("load", *batch, "--part", f"{i + 1}/{len(parts)}", *part.glob("*.parquet")),
            {FIRST_CORE + i},
        )
        for i, part in enumerate(parts)
    ]
    while not any("build" in name for name in thread_names(status()["nodes"][0]["pid"])):
        time.sleep(0.3)
    mark("building")
    assert all(loader.wait() == 0 for loader in loaders)
    mark("committed")
    time.sleep(3)
    wait_for("shards_to_compact")


def thread_names(pid):
    return subprocess.getoutput(f"cat /proc/{pid}/task/*/comm").split()


def lose(count):
    lost = status()["nodes"][1 : 1 + int(count)]
    for node in lost:
        os.kill(node["pid"], signal.SIGKILL)
    mark("dead")
    while status()["nodes"][1]["in_ring"]:
        time.sleep(0.3)
    mark("repair")
    wait_for("under_replicated")
    mark("moves")
    wait_for("misplaced_shards")


def add():
    subprocess.run(shellcube("node add", "--no-wait"), check=True, stdout=subprocess.DEVNULL)
    place_nodes()
    while not status()["nodes"][-1]["in_ring"]:
        time.sleep(0.3)
    mark("add")
    wait_for("misplaced_shards")
    mark("added")
    time.sleep(3)


def mark(name):
    marks.append((name, time.time()))


def stay_quiet():
    mark("quiet")
    time.sleep(QUIET_SECONDS)


os.sched_setaffinity(0, OTHER_CORES)
subprocess.run(shellcube("up"), check=True, stdout=subprocess.DEVNULL)
report = status()
place_nodes()
for member in report["gateways"] + report["catalog"] + report["controllers"]:
    place(member["pid"], OTHER_CORES)

out = tempfile.mkdtemp()
rate = ["--rate", os.environ["RATE"]] if "RATE" in os.environ else []
driver = spawn(
    [f"{programs}/shellcube-drive", "--workload", workload, "--url", report["gateways"][0]["url"]]
    + ["--duration", os.environ.get("SECONDS_IN_ALL", "60"), "--out", out, *rate],
    OTHER_CORES,
)
marks = []
time.sleep(4)
stay_quiet()
for event in events:
    name, *arguments = event.split(":")
    {"load": load, "lose": lose, "add": add}[name](*arguments)
    stay_quiet()
mark("end")
driver.wait()
subprocess.run(shellcube("down"), stdout=subprocess.DEVNULL)

with open(f"{out}/log.csv") as log:
    rows = list(csv.DictReader(log))
times = [
    (int(row["due_us"]) / 1e6, (int(row["done_us"]) - int(row["due_us"])) / 1e3) for row in rows
]
for (name, start), (_, end) in zip(marks, marks[1:], strict=False):
    taken = sorted(ms for due, ms in times if start <= due < end) or [0]
    p50, p90, p99 = (taken[len(taken) * percent // 100] for percent in (50, 90, 99))
    figures = f"{len(taken) / (end - start):5.0f}/s  p50 {p50:5.0f}  p90 {p90:5.0f}  p99 {p99:5.0f}"
    print(f"{name:9} {end - start:5.1f} s {figures} ms")
print("failed:", sum(bool(row["error"]) for row in rows))
