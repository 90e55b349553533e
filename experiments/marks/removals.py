"""Times removals, and scans beside marks: journal/mark-then-purge.md.

Usage: SHELLCUBE_BIN=FOLDER PYTHONPATH=tests python removals.py ROWS SEED
"""

import random
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, generate, wait_until

SCANS = {
    "count": "SELECT count(*), sum(cost) FROM visits",
    "people": "SELECT region, count(DISTINCT participant_id) FROM visits GROUP BY 1",
}


def node_seconds(cluster):
    stats = (Path(f"/proc/{cluster.pid(f'node-{n}')}/stat").read_text() for n in range(3))
    return sum(int(ticks) for stat in stats for ticks in stat.split()[13:15]) / 100


def facts(cluster, people=None):
    where = f" WHERE participant_id IN ({','.join(map(str, people))})" if people else ""
    return cluster.query("SELECT count(*) FROM visits" + where)[0][0]


def remove(cluster, title, lost, command, *arguments):
    left = facts(cluster) - lost
    cpu, began = node_seconds(cluster), time.monotonic()
    cluster.run(command, "--table", "visits", *arguments)
    wall, to_exit = time.monotonic() - began, node_seconds(cluster) - cpu
    assert facts(cluster) == left
    wait_until(lambda: cluster.status()["purged"], 300)
    print(
        f"{title}: exit {wall:.2f} s, {to_exit:.2f} CPU s; "
        f"purged {time.monotonic() - began:.0f} s, {node_seconds(cluster) - cpu:.2f} CPU s"
    )


def time_scans(cluster, title):
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        for name, sql in SCANS.items():
            session.execute(sql)
            cpu = node_seconds(cluster)
            for _ in range(200):
                session.execute(sql)
            print(f"{name}, {title}: {(node_seconds(cluster) - cpu) * 5:.1f} CPU ms")


def measure(cluster, folder, rows, seed):
    history = generate(folder / "history", rows, "--seed", seed)
    cluster.create(folder / "history/schema.toml")
    cluster.load("visits", "history", *history)
    for night in (1, 2):
        options = ["--seed", seed, "--night", night, "--night-rows", rows // 50]
        cluster.load("visits", f"night-{night}", *generate(folder / f"n{night}", rows, *options))
    wait_until(lambda: cluster.status()["shards_to_compact"] == 0, 300)
    people = sorted(one for (one,) in cluster.query("SELECT DISTINCT participant_id FROM visits"))
    random.Random(seed).shuffle(people)
    remove(cluster, "a night", rows // 50, "retract", "--batch", "night-1")
    for some in (people[:1], people[1:201]):
        remove(cluster, f"{len(some)} people", facts(cluster, some), "withdraw", *some)
    cluster.kill("controller-0", "controller-1", "controller-2")
    time_scans(cluster, "before")
    cluster.run("withdraw", "--table", "visits", *people[201:401])
    time_scans(cluster, "200 more people")
    cluster.run("retract", "--table", "visits", "--batch", "night-2")
    time_scans(cluster, "and a night")


with tempfile.TemporaryDirectory() as name:
    Path(name).chmod(0o755)
    started = Cluster(Path(name) / "cluster")
    try:
        started.up("--nodes", 3, "--disks", 1, "--threads", 1, "--memory-mib", 2000)
        measure(started, Path(name), int(sys.argv[1]), int(sys.argv[2]))
    finally:
        started.down()
