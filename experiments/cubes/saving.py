"""What cubes save of the hard mix, before and after `shellcube optimize`.

    python experiments/cubes/saving.py --bin build/bin --rows 10000000 [--shape shuffled]

It trains on one statement seed, loads a further batch, and measures on other seeds.
"""

import argparse
import collections
import json
import os
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

CLIENTS = 24
TURNS = 4
BESIDE_THE_MIX = {"unique_top", "ascending_top"}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--bin", type=Path, required=True)
parser.add_argument("--rows", type=int, required=True)
parser.add_argument("--shape", default="ordered")
parser.add_argument("--training", type=int, default=10_000)
parser.add_argument("--measured", type=int, default=3_000)
parser.add_argument("--nodes", type=int, default=5)
options = parser.parse_args()
TRAINING, MEASURED = options.training, options.measured
TABLE = ["--rows", options.rows, "--shape", options.shape]


def run(program, *words, **environment):
    command = [str(word) for word in [options.bin / program, *words]]
    return subprocess.check_output(command, text=True, env=os.environ | environment)


def status():
    return json.loads(run("shellcube", "status", "--json"))


def node_seconds():
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in status()["nodes"]]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def timed(what, *words):
    began, cpu = time.monotonic(), node_seconds()
    printed = run("shellcube", *words, "--table", "visits").splitlines()[0]
    print(f"{what}: {time.monotonic() - began:.1f} s, {node_seconds() - cpu:.1f} core-s; {printed}")


def load(folder, batch, *more):
    printed = run("shellcube-generate", "--out", folder / batch, *TABLE, *more).split()
    if not more:
        run("shellcube", "create", folder / batch / "schema.toml")
    timed(batch, "load", "--batch", batch, *(path for path in printed if path.endswith("parquet")))


def settle():
    began, cpu = time.monotonic(), node_seconds()
    while any(map(status().get, ["cuboids_behind", "shards_to_compact"])):
        time.sleep(0.5)
    print(f"settled after {time.monotonic() - began:.1f} s more, {node_seconds() - cpu:.1f} core-s")


def statements(seed, count):
    """By class."""
    words = ["--mix", "hard", *TABLE, "--statement-seed", seed, "--statements", count]
    workload = json.loads(run("shellcube-workload", *words))
    found = collections.defaultdict(list)
    for session in workload["sessions"]:
        found[session["query_class"]] += [
            workload["statements"][i]["sql"] for i in session["statements"]
        ]
    return {name: texts for name, texts in found.items() if name not in BESIDE_THE_MIX}


def ask_all(texts, use_cubes="on", clients=CLIENTS):
    """Gives each statement's first column and its seconds."""
    url = status()["gateways"][0]["url"]
    waiting = iter(texts)

    def serve(_):
        answers = {}
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(
                f"SET shellcube.result_cache = off; SET shellcube.use_cubes = {use_cubes}"
            )
            for text in waiting:
                began = time.monotonic()
                result = connection.pgconn.exec_(text.encode())
                assert not result.error_message, result.error_message
                rows = range(result.ntuples if text.startswith("EXPLAIN") else 0)
                answers[text] = (
                    str([result.get_value(row, 0) for row in rows]),
                    time.monotonic() - began,
                )
        return answers

    with ThreadPoolExecutor(clients) as pool:
        return {
            text: answer
            for some in pool.map(serve, range(clients))
            for text, answer in some.items()
        }


def drive(seed, use_cubes):
    words = ["--mix", "hard", *TABLE, "--statement-seed", seed, "--warm-up", 2, "--duration", 12]
    printed = run(
        "shellcube-drive",
        *words,
        "--url",
        status()["gateways"][0]["url"],
        PGOPTIONS=f"-c shellcube.use_cubes={use_cubes}",
    )
    figures = next(line for line in printed.splitlines() if line.startswith("all")).split()
    return f"{figures[3]} a second, p99 {figures[5]} ms"


def measure(name, seed):
    """Returns the dashboards that one cuboid answers."""
    classes = statements(seed, MEASURED)
    parts = {"dashboard": classes.pop("dashboard"), "drill_down": classes.pop("drill_down")}
    parts["rest"] = [text for texts in classes.values() for text in texts]
    cpu = collections.Counter()
    for part, texts in parts.items():
        for turn in range(TURNS):
            for mode in ["on", "off"][:: 1 if turn % 2 else -1]:
                before = node_seconds()
                ask_all(texts[turn::TURNS], mode)
                cpu[part, mode] += node_seconds() - before
    helped = collections.Counter()
    cubed, whole = [], 0
    for part, texts in parts.items():
        for text, (plan, _) in ask_all([f"EXPLAIN ANALYZE {text}" for text in texts]).items():
            whole += "Path: cube" in plan
            helped[part] += "Path: cube" in plan or "Cubes Helped" in plan
            helped["or sets"] += any(
                sign in plan for sign in ["Path: cube", "Cubes Helped", "Sets Read"]
            )
            if part == "dashboard" and "Path: cube" in plan:
                cubed.append(text.removeprefix("EXPLAIN ANALYZE "))

    def ratio(*names):
        return sum(cpu[name, "on"] for name in names) / sum(cpu[name, "off"] for name in names)

    by_sets = helped.pop("or sets")
    print(
        f"{name}: saved {1 - ratio(*parts):.1%} (dashboards {1 - ratio('dashboard'):.1%},",
        f"drill-downs {1 - ratio('drill_down'):.1%},",
        f"both {1 / ratio('dashboard', 'drill_down'):.2f}x);",
        f"wholly from cells {whole / MEASURED:.1%}, helped {helped.total() / MEASURED:.1%}",
        f"(dashboards {helped['dashboard'] / len(parts['dashboard']):.1%}),",
        f"or by sets {by_sets / MEASURED:.1%}",
    )
    return cubed


def main(folder):
    os.environ["SHELLCUBE_CLUSTER"] = str(folder / "cluster")
    run("shellcube", "up", "--nodes", options.nodes)
    try:
        load(folder, "history")
        training = [text for texts in statements(11, TRAINING).values() for text in texts]
        ask_all(random.Random(1).sample(training, len(training)))
        measure("before", 20)
        timed("optimize", "optimize")
        load(folder, "night", "--night", 1)
        settle()
        drive(12, "on")
        cubed = measure("after", 30)
        print(f"250 clients: {drive(31, 'on')}")
        print(f"cubes off, 250 clients: {drive(40, 'off')}")
        with ThreadPoolExecutor() as pool:
            crowd = pool.submit(drive, 50, "on")
            time.sleep(4)
            seconds = sorted(taken for _, taken in ask_all(cubed, clients=4).values())
            print(
                "from cells, beside 250 clients: "
                f"p99 {1000 * seconds[len(seconds) * 99 // 100]:.0f} ms"
                f"{', partly after they had ended' if crowd.done() else ''}"
            )
        files = list(folder.glob("cluster/data/*/disk-*/files-v1/1-*"))
        size = {
            kind: sum(path.stat().st_size for path in files if path.name[2] == kind)
            for kind in "12"
        }
        print(f"cubes take {size['2'] / size['1']:.1%} of the facts' bytes")
        timed("optimize again", "optimize")
    finally:
        run("shellcube", "down")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
