"""Loads in parts beside clients who never pause: their time, and what the queries lose.

    python busy_load.py BIN TOOLS FOLDER SEED NODES PARTS ROWS_STORED ROWS_A_PART CLIENTS

TOOLS has the generator and the driver. FOLDER is made and removed. With fewer nodes than cores,
each node and its loader get one core, and all else the last. Give it a network namespace.
With FAULT=pause, node-1 is paused once part 1 has planned. With FAULT=starve it runs for a
fiftieth of the time from then on, and with FAULT=starved from 15 s before the load.
FAULT_WHEN=staged puts it off until part 1 has logged that word.
"""

import contextlib
import csv
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psycopg
import pyarrow.parquet

programs, tools, folder = (Path(word).absolute() for word in sys.argv[1:4])
seed, nodes, parts, rows, part_rows, clients = map(int, sys.argv[4:])
cores = sorted(os.sched_getaffinity(0))
os.environ["SHELLCUBE_CLUSTER"] = str(folder / "cluster")
QUIET_SECONDS = 10
FAULT = os.environ.get("FAULT")
FAULT_WHEN = os.environ.get("FAULT_WHEN", "planned")
is_over = threading.Event()


def run(*words):
    return subprocess.run(list(map(str, words)), capture_output=True, check=True).stdout


def shellcube(*words):
    return run(programs / "shellcube", *words)


def generate(name, *words):
    run(
        tools / "shellcube-generate", "--out", folder / name, "--seed", seed, "--rows", rows, *words
    )
    return folder / name


def pin(pid, core):
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(task.name), {core})
            for child in (task / "children").read_text().split():
                pin(child, core)


def clocks(status):
    """The time, the CPU seconds of the nodes and of the loaders, and the bytes sent."""
    of_nodes = sum(time.clock_gettime((~node["pid"] << 3) | 2) for node in status["nodes"])
    sent = int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])
    return time.time(), of_nodes, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), sent


def follow_queries(status, samples):
    """Notes the time and the mean CPU seconds of the nodes' query threads, which come and go."""
    used = {}
    while True:
        for node in status["nodes"]:
            for task in Path(f"/proc/{node['pid']}/task").glob("*"):
                with contextlib.suppress(OSError):
                    if (task / "comm").read_text() == "query\n":
                        used[task] = int((task / "schedstat").read_text().split()[0]) / 1e9
        samples.append((time.time(), sum(used.values()) / nodes))
        time.sleep(0.05)


def hinder(pid):
    while not is_over.wait(0.004):
        os.kill(pid, signal.SIGSTOP)
        is_over.wait(None if FAULT == "pause" else 0.2)
        os.kill(pid, signal.SIGCONT)


def load(files):
    loaders = [
        subprocess.Popen(
            ["taskset", "-c", str(cores[i % len(cores)]), programs / "shellcube", "load"]
            + ["--table", "visits", "--batch", "night", "--part", f"{i + 1}/{len(files)}", file],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL if i else subprocess.PIPE,
            env=os.environ | {"SHELLCUBE_LOG_LEVEL": "info"},
            text=True,
            start_new_session=True,
        )
        for i, file in enumerate(files)
    ]
    log = ""
    for line in loaders[0].stderr:
        if FAULT_WHEN in line and FAULT_WHEN not in log and FAULT in ("pause", "starve"):
            hindrance.start()
        log += line
    os.waitid(os.P_PID, loaders[0].pid, os.WEXITED | os.WNOWAIT)
    ticks = Path(f"/proc/{loaders[0].pid}/stat").read_text().split()[13:15]
    print(f"part 1 took {sum(map(int, ticks)) / 100} s of CPU")
    is_over.set()
    assert all(loader.wait() == 0 for loader in loaders), log
    print("; ".join(line.partition(": ")[2] for line in log.splitlines() if line.endswith(" s")))
    print(*(line for line in log.splitlines(True) if "trying again" in line), sep="", end="")


def pin_members(status):
    for member in status["gateways"] + status["controllers"] + status["catalog"]:
        pin(member["pid"], cores[-1])
    for core, node in zip(cores, status["nodes"], strict=False):
        pin(node["pid"], core)
    os.sched_setaffinity(0, {cores[-1]})


def drive(status):
    words = ["--mix", "hard", "--rows", rows, "--seed", seed, "--clients", clients, "--threads", 1]
    words += ["--url", status["gateways"][0]["url"], "--answers", 0, "--duration", 900]
    words += ["--interval", 1]
    command = [tools / "shellcube-drive", *map(str, words), "--out", folder / "drive"]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def report(name, start, end):
    with open(folder / "drive/log.csv") as log:
        whole = [row for row in csv.DictReader(log) if None not in row.values()]
    done = [row for row in whole if start <= int(row["done_us"]) / 1e6 < end]
    times = sorted((int(row["done_us"]) - int(row["due_us"])) / 1e6 for row in done)
    figures = f"{len(done) / (end - start):.0f} a second, p99 {times[len(times) * 99 // 100]:.2f} s"
    cpu = [seconds for at, seconds in samples if start <= at < end]
    figures += f", {(cpu[-1] - cpu[0]) / (end - start):.1%} of a core"
    print(f"  {name}: {figures}, {sum(bool(row['error']) for row in done)} failed")


with contextlib.ExitStack() as ending:
    folder.mkdir()
    ending.callback(shutil.rmtree, folder)
    first = generate("first")
    night = generate(
        "night", "--night", 1, "--night-rows", parts * part_rows, "--file-rows", part_rows
    )
    ending.callback(shellcube, "down")
    memory = 2048 if nodes < len(cores) else 512
    shellcube("up", "--nodes", nodes, "--disks", 1, "--threads", 1, "--memory-mib", memory)
    shellcube("create", first / "schema.toml")
    shellcube("load", "--table", "visits", "--batch", "first", first)
    status = json.loads(shellcube("status", "--json"))
    if nodes < len(cores):
        pin_members(status)
    if clients:
        ending.callback(drive(status).kill)
        samples = []
        threading.Thread(target=follow_queries, args=(status, samples), daemon=True).start()
        time.sleep(15 + QUIET_SECONDS)
    hindrance = threading.Thread(target=hinder, args=(status["nodes"][1]["pid"],))
    ending.callback(is_over.set)
    if FAULT == "starved":
        hindrance.start()
        time.sleep(15)
    before = clocks(status)
    load(sorted(night.glob("*.parquet")))
    took, of_nodes, of_loaders, sent = (b - a for a, b in zip(before, clocks(status), strict=True))
    print(f"{took:.1f} s; CPU: {of_nodes / nodes:.2f} a node, {of_loaders / parts:.2f} a part")
    print(f"  {sent / nodes / 1e6:.1f} MB sent for each node")
    if clients:
        time.sleep(QUIET_SECONDS + 4)
        start, end = before[0], before[0] + took
        report("before", start - QUIET_SECONDS, start)
        report("during", start, end)
        report("after", end + 2, end + 2 + QUIET_SECONDS)
    files = [*first.glob("*.parquet"), *night.glob("*.parquet")]
    ids = pyarrow.parquet.read_table(files, columns=["participant_id"])[0].to_numpy()
    with psycopg.connect(status["gateways"][0]["url"]) as connection:
        found = connection.execute("SELECT count(*), count(DISTINCT participant_id) FROM visits")
        assert found.fetchone() == (len(ids), len(set(ids)))
