"""Fills nodes whose sizes alternate, and checks answers as slices move: journal/year-of-nights.md.

Usage, as root: PYTHONPATH=tests:tools python unequal_nodes.py FOLDER. It takes 7 GB of memory.
"""

import shutil
import subprocess
import time

import duckdb

from harness import Cluster, wait_until
from own_network import run_scenario

NODES = 8
SCHEMA = """
table = "visits"
entity = "id bigint"
measures = ["a bigint", "b bigint", "c bigint", "d bigint"]
[dimensions]
site = ["site integer"]
"""
TOTALS = "SELECT count(*), sum(a) FROM visits"


def mount_disks(cluster):
    disks = [cluster.paths(f"node-{node}")[0] for node in range(NODES)]
    cluster.down()
    for node, disk in enumerate(disks):
        kept = shutil.copytree(disk, disk.with_name("kept"))
        size = "size=4500m" if node % 2 else "size=1200m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "disk", disk], check=True)
        shutil.copytree(kept, disk, dirs_exist_ok=True)
    cluster.up()


def fill(cluster, path):
    expected = (0, 0)

    def is_settled():
        with cluster.connect(
            options="-c shellcube.result_cache=off -c shellcube.use_cubes=off"
        ) as session:
            assert session.execute(TOTALS).fetchone() == expected
        status = cluster.status()
        return status["healthy"] and not status["misplaced_shards"] + status["shards_to_compact"]

    for batch, rows in enumerate([36_000_000, 8_000_000, 10_000_000, 2_000_000]):
        noise = ", ".join(f"(hash(n, '{name}{batch}') // 4)::bigint {name}" for name in "abcd")
        duckdb.sql(
            f"COPY (SELECT n % 9999 id, 1 site, {noise} FROM range({rows}) t(n)) TO '{path}'"
        )
        more = duckdb.sql(TOTALS.replace("visits", f"'{path}'")).fetchone()
        expected = expected[0] + more[0], expected[1] + more[1]
        cluster.load("visits", f"b{batch}", path)
        for _ in range(2):
            wait_until(is_settled, 600)
            time.sleep(8)
        stored = [node["disks"][0]["bytes"] >> 20 for node in cluster.status()["nodes"]]
        print(expected[0], "facts; MiB on each node:", *stored, flush=True)


def scenario(folder):
    folder.mkdir()
    cluster = Cluster(folder / "cluster")
    try:
        cluster.up("--nodes", NODES, "--disks", 1, "--memory-mib", 1500)
        mount_disks(cluster)
        cluster.create(SCHEMA)
        fill(cluster, folder / "facts.parquet")
    finally:
        cluster.down()


run_scenario(scenario)
