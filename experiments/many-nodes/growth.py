"""What grows with the number of nodes, when they are processes on one machine with few facts.

    python growth.py BIN FOLDER SEED NODES

FOLDER is made and removed. Give it a network namespace, so that it counts only its own traffic.
It stops its cluster if the machine runs short of memory, disk or thread ids.
"""

import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

import psycopg
import pyarrow.parquet

programs, folder = (Path(word).absolute() for word in sys.argv[1:3])
seed, nodes = map(int, sys.argv[3:])
os.environ["SHELLCUBE_CLUSTER"] = str(folder / "cluster")
ROWS, NIGHT_ROWS, IDLE_SECONDS = 100_000, 20_000, 10
LEAST_FREE_MEMORY, LEAST_FREE_DISK, LEAST_FREE_IDS = 16 << 30, 2 << 30, 3000
ROLES = "nodes", "gateways", "controllers", "catalog"
COUNTS = "SELECT count(*), count(DISTINCT participant_id) FROM visits WHERE participant_id > %s"
members = {}
peaks = {"threads": 0, "memory": 0}


def run(program, *words):
    command = list(map(str, [programs / program, *words]))
    return subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=120).stdout


def fields(path):
    lines = (line.split() for line in Path(path).read_text().splitlines())
    return {words[0].rstrip(":"): words[1] for words in lines if len(words) > 1}


def machine():
    """All its threads, and its available bytes."""
    threads = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    return threads, int(fields("/proc/meminfo")["MemAvailable"]) << 10


def guard(first_threads, first_free):
    most_threads = int(Path("/proc/sys/kernel/pid_max").read_text()) - LEAST_FREE_IDS
    while shutil.disk_usage(folder.parent).free > LEAST_FREE_DISK:
        threads, free = machine()
        peaks["threads"] = max(peaks["threads"], threads - first_threads)
        peaks["memory"] = max(peaks["memory"], first_free - free)
        if threads > most_threads or free < LEAST_FREE_MEMORY:
            break
        time.sleep(0.02)
    print(f"the machine is running short: {peaks}")
    signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)


def cpu(role):
    return [time.clock_gettime((~pid << 3) | 2) for pid in members[role]]


def sent():
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


@contextlib.contextmanager
def step(name, times=1):
    """Prints what it took each time: CPU in all, and of the role's busiest member."""
    before, first_sent, began = {role: cpu(role) for role in ROLES}, sent(), time.monotonic()
    yield
    took, figures = time.monotonic() - began, []
    for role in ROLES:
        used = [(b - a) * 1000 / times for a, b in zip(before[role], cpu(role), strict=True)]
        figures.append(f"{role} {sum(used):.1f} ({max(used):.1f})")
    kilobytes = (sent() - first_sent) / 1000 / times
    print(f"{name}: {took / times:.3f} s, {kilobytes:.0f} kB; core-ms: {', '.join(figures)}")


def census():
    """The median and the greatest of each role."""
    for role in ROLES:
        statuses = [fields(f"/proc/{pid}/status") for pid in members[role]]
        figures = {
            "MiB": [int(status["RssAnon"]) >> 10 for status in statuses],
            "threads": [int(status["Threads"]) for status in statuses],
            "descriptors": [len(os.listdir(f"/proc/{pid}/fd")) for pid in members[role]],
        }
        told = (f"{statistics.median(of):.0f} ({max(of)}) {unit}" for unit, of in figures.items())
        print(f"  {role}: {', '.join(told)}")
    sockets = int(Path("/proc/net/sockstat").read_text().partition("TCP: inuse")[2].split()[0])
    sizes = [0]
    for state in folder.glob("cluster/data/node-*/*/files-v1/0-*"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(state.stat().st_size)
    print(f"  {sockets} sockets; a state of {max(sizes)} bytes;", end=" ")
    print(f"at most {peaks['threads']} more threads and {peaks['memory'] >> 20} MiB so far")


def load(batch, *words):
    run("shellcube-generate", "--out", folder / batch, "--seed", seed, "--rows", ROWS, *words)
    with step("create"):
        run("shellcube", "create", folder / "first/schema.toml")
    with step(f"load {batch}"):
        run(
            "shellcube",
            "load",
            "--table",
            "visits",
            "--batch",
            batch,
            *folder.glob(f"{batch}/*.parquet"),
        )
    census()


def scan(url, times):
    files = list(folder.glob("*/*.parquet"))
    ids = pyarrow.parquet.read_table(files, columns=["participant_id"])[0].to_numpy()
    expected = len(ids), len(set(ids))
    with psycopg.connect(url, autocommit=True, options="-c shellcube.result_cache=off") as session:
        with step("first scan"):
            assert session.execute(COUNTS, [-1]).fetchone() == expected
        with step("later scans", times):
            for _ in range(times):
                assert session.execute(COUNTS, [-1]).fetchone() == expected


with contextlib.ExitStack() as ending:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder.mkdir()
    ending.callback(shutil.rmtree, folder)
    ending.callback(run, "shellcube", "down")
    threading.Thread(target=guard, args=machine(), daemon=True).start()
    began = time.monotonic()
    run("shellcube", "up", "--nodes", nodes, "--disks", 1, "--threads", 1, "--memory-mib", 256)
    print(f"{nodes} nodes were up in {time.monotonic() - began:.1f} s")
    status = json.loads(run("shellcube", "status", "--json"))
    members.update({role: [member["pid"] for member in status[role]] for role in ROLES})
    census()
    load("first")
    scan(status["gateways"][0]["url"], 30)
    with step("each idle second", IDLE_SECONDS):
        time.sleep(IDLE_SECONDS)
    census()
    with step("status"):
        print(json.loads(run("shellcube", "status", "--json"))["problems"])
    load("night", "--night", 1, "--night-rows", NIGHT_ROWS)
    scan(status["gateways"][0]["url"], 3)  # Beside the compaction.
