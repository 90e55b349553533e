"""What `optimize` and a night's catching up cost each node, and whether the cells are then right.

    unshare --net python experiments/cubes/build_costs.py --bin build/bin --nodes 12 --rows 12000000

It needs root, since it counts the packets of a network namespace of its own. They include the
copies of the finished files.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--bin", type=Path, required=True)
parser.add_argument("--rows", type=int, required=True)
parser.add_argument("--nodes", type=int, default=12)
parser.add_argument("--memory-mib", type=int, default=1991)
parser.add_argument("--training", type=int, default=6000)
parser.add_argument("--compared", type=int, default=300)
options = parser.parse_args()
TABLE = ["--rows", options.rows, "--seed", 23]


def run(program, *words):
    return subprocess.check_output([str(one) for one in [options.bin / program, *words]], text=True)


def status():
    return json.loads(run("shellcube", "status", "--json"))


def counters(pids):
    """Core-seconds, megabytes and packets."""
    stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    ticks = sum(int(stat[13]) + int(stat[14]) for stat in stats)
    loopback = Path("/proc/net/dev").read_text().partition("lo:")[2].split()
    return ticks / os.sysconf("SC_CLK_TCK"), int(loopback[0]) / 1e6, int(loopback[1])


def spilled_mb(pid):
    size = 0
    for link in Path(f"/proc/{pid}/fd").iterdir():
        try:
            size += link.stat().st_size if "/#" in os.readlink(link) else 0
        except FileNotFoundError:
            continue
    return size / 1e6


def measure(what, work):
    pids = [node["pid"] for node in status()["nodes"]]
    began, before, spilled = time.monotonic(), counters(pids), 0
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(work)
        while wait([running], timeout=0.2).not_done:
            spilled = max(spilled, *map(spilled_mb, pids))
    seconds = time.monotonic() - began
    cpu, mb, packets = (
        (now - old) / len(pids) for old, now in zip(before, counters(pids), strict=True)
    )
    print(
        f"{what}: {seconds:.1f} s; a node {cpu:.1f} core-s, {mb:.0f} MB, {packets:.0f} packets;",
        f"at most {spilled:.0f} MB spilled;",
        running.result().strip(),
    )


def load(folder, batch, *more):
    printed = run("shellcube-generate", "--out", folder / batch, *TABLE, *more).split()
    if not more:
        run("shellcube", "create", folder / batch / "schema.toml")
    files = [path for path in printed if path.endswith("parquet")]
    run("shellcube", "load", "--table", "visits", "--batch", batch, *files)
    shutil.rmtree(folder / batch)


def catch_up():
    while status()["cuboids_behind"]:
        time.sleep(0.3)
    return ""


def dashboards(seed, count):
    words = ["--mix", "hard", *TABLE, "--statement-seed", seed, "--statements", count]
    workload = json.loads(run("shellcube-workload", *words))
    return [
        workload["statements"][i]["sql"]
        for session in workload["sessions"]
        if session["query_class"] in {"dashboard", "drill_down"}
        for i in session["statements"]
    ]


def ask_all(texts, use_cubes="on"):
    url = status()["gateways"][0]["url"]
    settings = f"-c shellcube.result_cache=off -c shellcube.use_cubes={use_cubes}"

    def serve(some):
        with psycopg.connect(url, autocommit=True, options=settings) as session:
            return [sorted(map(repr, session.execute(text))) for text in some]

    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(serve, [texts[i::16] for i in range(16)]))


def main(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ |= {"SHELLCUBE_CLUSTER": str(folder / "cluster"), "SHELLCUBE_LEARN_EVERY_S": "99999"}
    limits = ["--threads", 1, "--disks", 1, "--memory-mib", options.memory_mib]
    run("shellcube", "up", "--nodes", options.nodes, *limits)
    try:
        load(folder, "history")
        ask_all(dashboards(1, options.training))
        measure(
            "optimize", lambda: run("shellcube", "optimize", "--table", "visits").split("\n")[0]
        )
        load(folder, "night", "--night", 1)
        measure("catching up", catch_up)
        texts = dashboards(1, options.compared)
        assert ask_all(texts) == ask_all(texts, "off")
        hits = ask_all(["SELECT sum(hits)::int FROM shellcube.cuboids"])[0][0][0]
        print(f"{len(texts)} answers equal the scans', with {hits} reads of cuboids")
    finally:
        run("shellcube", "down")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
