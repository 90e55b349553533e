"""Checks a sample of answers on a table that is too large for one machine.

`script` prints SQL for DuckDB's command-line program. Run it on each part of the table, in a
folder whose facts/ holds the files of `shellcube-generate --part I/N --by-participant`. It leaves
partial-*.parquet there. `check` merges all parts' partials and compares them with the answers that
shellcube-drive kept.
"""

import argparse
import json
import random
import sys
from pathlib import Path
from typing import Any

from bench.answers import difference
from bench.dataset import sessions_of
from bench.peers import open_duckdb, sql_list
from bench.system import Observed


def script(workload: dict[str, Any], size: int) -> str:
    """Asks `size` statements of the mix, popular ones more likely."""
    sessions = sessions_of(workload, workload["mixed"])
    chooser = random.Random(0)
    ranked = sorted(
        (chooser.expovariate(session["weight"]), number)
        for session in sessions
        for number in session["statements"]
        if workload["statements"][number]["partial"]
    )
    lines = ["CREATE VIEW visits AS FROM read_parquet('facts/*.parquet');"]
    lines.append("SET parquet_metadata_cache = true;")
    for _, number in ranked[:size]:
        lines.append(
            f"COPY ({workload['statements'][number]['partial']}) TO 'partial-{number}.parquet';"
        )
    return "\n".join(lines)


def check(
    workload: dict[str, Any], observed: Observed, partials: Path, parts: int
) -> tuple[int, list[str]]:
    """Gives the number of executions checked, and what was wrong."""
    database = open_duckdb()
    checked, faults = 0, []
    found: dict[int, list[Path]] = {}
    for file in partials.rglob("partial-*.parquet"):
        found.setdefault(int(file.stem.removeprefix("partial-")), []).append(file)
    for (number, digest), rows in observed.answers.items():
        if not (files := found.get(number)):
            continue
        if len(files) != parts:
            faults.append(f"statement {number} has {len(files)} partials, not {parts}")
            continue
        statement = workload["statements"][number]
        database.execute(f"CREATE OR REPLACE VIEW partials AS FROM read_parquet({sql_list(files)})")
        expected = database.execute(statement["merge"]).fetchall()
        checked += observed.times[number, digest]
        if fault := difference(rows, expected, statement["ordered"]):
            faults.append(f"statement {number}: {fault}")
    return checked, faults


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench.parts", description=__doc__)
    parser.add_argument("workload", type=Path, help="from shellcube-workload")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("script").add_argument("--sample", type=int, default=100)
    checking = commands.add_parser("check")
    checking.add_argument("--partials", type=Path, required=True, help="a folder for each part")
    checking.add_argument("--parts", type=int, required=True)
    checking.add_argument("runs", type=Path, nargs="+", help="shellcube-drive's --out folders")
    options = parser.parse_args()

    workload = json.loads(options.workload.read_text())
    if options.command == "script":
        print(script(workload, options.sample))
        return 0
    observed = Observed()
    for run in options.runs:
        observed.add(run)
    checked, faults = check(workload, observed, options.partials, options.parts)
    print(*faults, f"{checked} answers checked, {len(faults)} faults", sep="\n")
    return int(bool(faults) or checked == 0)


if __name__ == "__main__":
    sys.exit(main())
