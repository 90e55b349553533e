"""Gets a release's figures within an hour, by running four benchmarks at once on 32 cores.

usage: PYTHONPATH=tools release_figures.py WORK MEMORY_WORK SEED STEP [RUN...]

The steps are `prepare`, and then each build's bin folder in turn. A run is a density, a shape and
one of `learned`, `plain`, `duckdb` and `clickhouse`, as in day-one/shuffled/learned. DuckDB runs
once for each `prepare`. MEMORY_WORK is a folder in memory, which keeps the shuffled shape off the
disk. ROWS in the environment makes small tables, for a rehearsal.
"""

import json
import math
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, redirect_stdout
from multiprocessing import Process
from pathlib import Path

from bench import __main__ as bench
from bench import reference, sections
from bench.dataset import Dataset, sessions_of
from bench.density import DENSITIES
from bench.peers import DuckDb, _load_chdb, duckdb_sql

TOOLS = Path(__file__).resolve().parent.parent / "build/bin"
WORK = {"ordered": Path(sys.argv[1]).resolve(), "shuffled": Path(sys.argv[2]).resolve()}
SEED, STEP = int(sys.argv[3]), sys.argv[4]
RUNS = [run.split("/") for run in sys.argv[5:]]
NODES, STATEMENTS = 3, 600
CLASSES = "dashboard,drill_down,cohort,across_visits,ad_hoc,wide_groups,wide_top,hierarchy_top"
CLASSES += ",last_week"
# On three cores, DuckDB would take a quarter of an hour to load the year's end.
PRELOADED = WORK["ordered"] / "duckdb"
OURS = f"--engines shellcube --bin {STEP} --warm-up 25 --duration 20 --sections unrepeated,cost"
PEER = "--duration 60 --sections cost --classes none --engines"
WAYS = {
    "learned": f"{OURS} --classes none",
    "plain": f"{OURS} --classes {CLASSES} --no-learning",
    "duckdb": f"{PEER} duckdb",
    "clickhouse": f"{PEER} clickhouse",
}


def facts_at(density: str) -> int:
    return int(os.environ.get("ROWS", NODES * DENSITIES[density].node_facts))


def prepare(density: str, shape: str) -> None:
    """Generates the files, and has DuckDB answer the statements."""
    rows, nights = DENSITIES[density].history_rows(facts_at(density)), DENSITIES[density].nights
    data = Dataset(TOOLS, WORK[shape], rows, SEED, shape, "hard", SEED, STATEMENTS, nights)
    asked = sessions_of(data.workload, data.workload["mixed"])
    if [density, shape, "plain"] in RUNS:
        asked += data.sample(sections.COST_STATEMENTS, CLASSES.split(","))["sessions"]
    statements = data.workload["statements"]
    questions = {duckdb_sql(statements[n]) for session in asked for n in session["statements"]}
    if [density, shape, "duckdb"] not in RUNS:
        reference._expected(data.workload, data.files(), questions, None)
        return
    PRELOADED.mkdir(parents=True)
    with closing(DuckDb(PRELOADED, 64 << 30)) as duck:
        duck.concurrency //= 2  # It then sorts half as many rows at once.
        print("DuckDB's seconds and bytes:", duck.load(data.schema, data.files()), flush=True)
        reference._expected(data.workload, data.files(), questions, duck)


class Preloaded(DuckDb):
    def __init__(self, folder: Path, memory_bytes: int) -> None:
        (PRELOADED / "visits.duckdb").rename(folder / "visits.duckdb")
        super().__init__(folder, memory_bytes)

    def load(self, *_: object) -> tuple[float, int]:
        with self.path.open("rb") as file:
            while file.read(1 << 24):
                pass
        return 0, self.path.stat().st_size


def describe(name: str, results: dict) -> str:
    [engine] = results["engines"].values()
    costs = engine.get("cost", {})
    mix = (engine.get("unrepeated") or costs)["all"]
    words = [f"{name}: {mix['per_second']:.4g}/s"]
    words += [f"{rank} {mix[f'{rank}_ms'] or math.inf:.0f}" for rank in ("p50", "p99")]
    words += [f"failed {mix['failed']} load {engine['load_s']:.1f}"]
    words += [f"B {engine['bytes'] / results['facts']:.1f}"]
    if engine.get("optimize_s"):
        words += [f"optimize {engine['optimize_s']:.0f}"]
    words += [str(list(results["answers"].values()))]
    words += [f"{name} {mix[name]:.3g}" for name in ("node_cpu_ms", "cpu_ms") if name in mix]
    figure = "node_cpu_ms" if "node_cpu_ms" in mix else "cpu_ns"
    words += ["once", *(f"{c[figure]:.3g}{'!' * c['failed']}" for c in costs.values())]
    return " ".join(words)


def lane(number: int, density: str, shape: str, way: str) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, (2 * cores)[number * len(cores) // 4 :][:NODES])
    time.sleep(2 * number)
    sections.announce = lambda *_: None
    bench.DuckDb = Preloaded
    name = f"{density}-{shape}-{way}"
    out = WORK["ordered"] / name
    sys.argv[1:] = (
        f"--tools {TOOLS} --work {WORK[shape]} --out {out} --density {density} --shape {shape} "
        f"--rows {facts_at(density)} --nodes {NODES} --seed {SEED} --statements {STATEMENTS} "
        f"{WAYS[way]}"
    ).split()
    with redirect_stdout(None):
        bench.main()
    print(describe(name, json.loads((out / density / "results.json").read_text())), flush=True)


if __name__ == "__main__" and STEP == "prepare":
    with ThreadPoolExecutor() as pool:
        for done in [pool.submit(prepare, *table) for table in {tuple(run[:2]) for run in RUNS}]:
            done.result()
    _load_chdb(WORK["ordered"] / "npm")
elif __name__ == "__main__":
    for number, run in enumerate(RUNS):
        Process(target=lane, args=(number, *run)).start()
