"""Times removals, and scans beside marks: journal/mark-then-purge.md.

Usage: SHELLCUBE_BIN=FOLDER PYTHONPATH=tests python removals.py ROWS SEED
"""

import functools
import random
import sys
import tempfile
import time
from pathlib import Path

import duckdb

from harness import Cluster, generate, wait_until

SCANS = {
    "count": "SELECT count(*), sum(cost) FROM visits",
    "people": "SELECT region, count(DISTINCT participant_id) FROM visits GROUP BY 1",
    "narrow": "SELECT clinic, avg(cost) FROM visits WHERE visit_year = 2026 GROUP BY 1",
    "cohort": "SELECT count(*) FROM (SELECT FROM visits GROUP BY participant_id "
    "HAVING sum(cost) > 900) c",
}


@functools.cache
def node_pids(cluster):
    return [cluster.pid(f"node-{n}") for n in range(3)]


def node_seconds(cluster):
    return sum(
        time.clock_gettime((~pid << 3) | 2) for pid in node_pids(cluster)
    )  # Their CPU clocks.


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


def time_scans(cluster):
    """The release has no marks, and the present has. They take turns on the same runs."""
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        for name, sql in SCANS.items():
            times = {"unmarked": [0.0] * 4, "": [0.0] * 4}
            for turn in range(80):
                for release, its in times.items():
                    session.execute(f"SET shellcube.release = '{release}'")
                    cpu = node_seconds(cluster)
                    for _ in range(10):
                        session.execute(sql)
                    its[turn // 20] += (node_seconds(cluster) - cpu) * 5
            pairs = list(zip(*times.values(), strict=True))[1:]
            print(name, "CPU ms, without and with marks:", *(f"{a:.2f} {b:.2f};" for a, b in pairs))


def correct(cluster, folder, history, seed):
    path = folder / "corrections.parquet"
    files = [str(one) for one in history]
    sample = f"FROM read_parquet({files}) USING SAMPLE reservoir(1000 ROWS) REPEATABLE ({seed})"
    duckdb.sql(f"COPY ({sample}) TO '{path}'")
    words = "--batch", "corrections", "--replace-by", "visit_date,clinic,cost", path
    told = cluster.run("load", "--table", "visits", *words, "--dry-run").stdout
    replaced = int(told.split("in place of ")[1].split()[0].replace(",", ""))
    remove(cluster, "1,000 corrections", replaced - 1000, "load", *words)


def measure(cluster, folder, rows, seed):
    history = generate(folder / "history", rows, "--seed", seed)
    cluster.create(folder / "history/schema.toml")
    cluster.load("visits", "history", *history)
    for night in (1, 2):
        options = ["--seed", seed, "--night", night, "--night-rows", rows // 50]
        files, cpu = generate(folder / f"n{night}", rows, *options), node_seconds(cluster)
        cluster.load("visits", f"night-{night}", *files)
        print(f"loading a night: {node_seconds(cluster) - cpu:.2f} CPU s")
    wait_until(lambda: cluster.status()["shards_to_compact"] == 0, 300)
    people = sorted(one for (one,) in cluster.query("SELECT DISTINCT participant_id FROM visits"))
    random.Random(seed).shuffle(people)
    correct(cluster, folder, history, seed)
    remove(cluster, "a night", rows // 50, "retract", "--batch", "night-1")
    for some in (people[:1], people[1:201]):
        remove(
            cluster,
            f"{len(some)} people",
            facts(cluster, some),
            "withdraw",
            "--allow-unknown",
            *some,
        )
    years = "SELECT visit_year, count(*) FROM visits GROUP BY 1 ORDER BY 1"
    year, count = cluster.query(years)[0]
    remove(
        cluster, f"{count} facts of a year", count, "retract", "--where", f"visit_year <= {year}"
    )

    cluster.run("release create", "unmarked")
    days = [f"'{day}'" for (day,) in cluster.query("SELECT DISTINCT visit_date FROM visits")]
    chosen = ",".join(random.Random(seed).sample(sorted(days), len(days) // 100))
    before = facts(cluster)
    cluster.run("retract", "--table", "visits", "--where", f"visit_date IN ({chosen})")
    print(f"{1 - facts(cluster) / before:.1%} of the facts are marked")
    time_scans(cluster)


with tempfile.TemporaryDirectory() as name:
    Path(name).chmod(0o755)
    started = Cluster(Path(name) / "cluster")
    try:
        started.up("--nodes", 3, "--disks", 1, "--threads", 1, "--memory-mib", 2000)
        measure(started, Path(name), int(sys.argv[1]), int(sys.argv[2]))
    finally:
        started.down()
