"""The nodes' peak memory while `shellcube optimize` builds one large cuboid.

    SHELLCUBE_BIN=build/bin PYTHONPATH=tests python experiments/cubes/memory.py misjudged

In `misjudged`, three dimensions are mostly NULL and are filled in together, so the cuboid has seven
times its estimated cells. In `foreseen` the estimate is right, and every node has every cell.
"""

import argparse
import re
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from drawn_tables import draw
from harness import Cluster


class Case(NamedTuple):
    nodes: int
    rows: int
    dimensions: int
    members: int
    percent_filled: int


CASES = {
    "misjudged": Case(8, 30_000_000, 3, 300, 30),
    "foreseen": Case(32, 64_000_000, 5, 15, 100),
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("case", choices=CASES)
parser.add_argument("--memory-mib", type=int, default=1991)
parser.add_argument("--when-over", help="run for the first node past its limit; {} is its pid")
options = parser.parse_args()


def anonymous_mib(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def cpu_seconds(pids):
    stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100


def fill(cluster, case):
    """Returns a question that needs the cuboid, and its answer."""
    names = [f"d{k}" for k in range(case.dimensions)]
    cluster.create(
        'table = "t"\nentity = "id bigint"\nmeasures = ["m bigint"]\n[dimensions]\n'
        + "".join(f"{d} = {[f'{d}_{part} integer' for part in (4, 2, 1)]}\n" for d in names)
    )
    levels = [
        f"CASE WHEN hash(i, 'filled') % 100 < {case.percent_filled} "
        f"THEN (hash(i || '{d}') % {case.members} // {part})::int END AS {d}_{part}"
        for d in names
        for part in (4, 2, 1)
    ]
    oracle = draw(cluster, "t", case.rows, f"i // 200 AS id, i % 50 AS m, {', '.join(levels)}")
    tests = " AND ".join(f"{d}_1 % 3 = 1" for d in names)
    question = f"SELECT d0_1, count(*), sum(m) FROM t WHERE {tests} GROUP BY 1 ORDER BY 1"
    return question, oracle.execute(question).fetchall()


def main(cluster, case):
    question, answer = fill(cluster, case)
    with cluster.connect(options="-c shellcube.result_cache=off") as session:
        for _ in range(10):
            session.execute(question)
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    began, cpu, peak = time.monotonic(), cpu_seconds(pids), 0
    optimize = cluster.spawn("optimize", "--table", "t")
    while optimize.poll() is None:
        mib, pid = max((anonymous_mib(pid), pid) for pid in pids)
        if options.when_over and peak <= options.memory_mib < mib:
            subprocess.run(options.when_over.format(pid), shell=True, check=True)
        peak = max(peak, mib)
        time.sleep(0.005)
    print(*optimize.communicate(), sep="", end="")
    print(f"{peak} MiB, {time.monotonic() - began:.1f} s, {cpu_seconds(pids) - cpu:.1f} core-s")
    print("cells and bytes:", cluster.query("SELECT cells, bytes FROM shellcube.cuboids"))
    assert cluster.query(question) == answer


with tempfile.TemporaryDirectory() as scratch:
    chosen, local = CASES[options.case], Cluster(Path(scratch) / "cluster")
    shape = "--nodes", chosen.nodes, "--disks", 1, "--threads", 1
    local.up(*shape, "--memory-mib", options.memory_mib)
    try:
        main(local, chosen)
    finally:
        local.down()
