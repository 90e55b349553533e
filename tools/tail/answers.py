"""Compares a sample of statements with DuckDB, though no host has the whole table.

Each host has all the facts of some participants, and answers for those. The conductor merges that.
"""

import base64
import json
import random
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import zip_longest
from pathlib import Path
from typing import Any

from bench.answers import Row, difference, from_text
from bench.dataset import sessions_of
from bench.peers import open_duckdb, sql_list
from tail.plan import Plan

DRAWN = 2500  # Enough to have several of a class that is one statement in a thousand.
MOST_PARTIAL_BYTES = 64 << 10

Workload = dict[str, Any]
Partials = dict[str, str]  # Parquet files in Base64, by "NIGHTS STATEMENT".
Expected = dict[tuple[int, int], list[Row]]  # By those two numbers.


def sample_of(plan: Plan) -> Workload:
    """Statements of each class in turn, each a session of its own."""
    command = [plan.tools / "shellcube-workload", *plan.recipe(0), "--statements", DRAWN]
    workload: Workload = json.loads(subprocess.check_output(list(map(str, command))))
    by_class = []
    for name in workload["mixed"]:
        numbers = [n for session in sessions_of(workload, [name]) for n in session["statements"]]
        own = [(name, n) for n in numbers if workload["statements"][n]["partial"]]
        by_class.append(random.Random(0).sample(own, len(own)))
    chosen = [one for some in zip_longest(*by_class) for one in some if one][: plan.options.checked]
    sessions = [{"query_class": name, "weight": 1, "statements": [n]} for name, n in chosen]
    return workload | {"sessions": sessions, "in_turn": True}


def _numbers(sample: Workload) -> list[int]:
    return [session["statements"][0] for session in sample["sessions"]]


def answer_part(sample: Workload, tables: Mapping[int, Sequence[Path]]) -> Partials:
    """For the files that the table has after each number of nights. Large ones are left out."""
    partials = {}
    with open_duckdb() as database, tempfile.NamedTemporaryFile() as file:
        database.execute("SET parquet_metadata_cache = true")
        for nights, files in tables.items():
            database.execute(
                f"CREATE OR REPLACE VIEW visits AS FROM read_parquet({sql_list(files)})"
            )
            for number in _numbers(sample):
                database.sql(sample["statements"][number]["partial"]).write_parquet(file.name)
                if len(written := Path(file.name).read_bytes()) <= MOST_PARTIAL_BYTES:
                    partials[f"{nights} {number}"] = base64.b64encode(written).decode()
    return partials


def merge(sample: Workload, parts: Sequence[Partials], nights: range) -> tuple[Workload, Expected]:
    """Keeps the statements that every host has answered, for every night."""
    expected: Expected = {}
    kept = []
    with open_duckdb() as database, tempfile.TemporaryDirectory() as folder:
        for session, number in zip(sample["sessions"], _numbers(sample), strict=True):
            if not all(f"{night} {number}" in part for part in parts for night in nights):
                continue
            kept.append(session)
            for night in nights:
                # DuckDB would take a name that it has read before for the same file.
                files = [Path(folder, f"{night}-{number}-{i}.parquet") for i in range(len(parts))]
                for file, part in zip(files, parts, strict=True):
                    file.write_bytes(base64.b64decode(part[f"{night} {number}"]))
                view = f"CREATE OR REPLACE VIEW partials AS FROM read_parquet({sql_list(files)})"
                rows = database.execute(view).execute(sample["statements"][number]["merge"])
                expected[night, number] = list(rows.fetchall())
    return sample | {"sessions": kept}, expected


def judge(
    sample: Workload,
    expected: Expected,
    nights_at: Mapping[int, int],
    log: Iterable[Mapping[str, str]],
    answers: Path,
) -> tuple[int, list[str]]:
    """Gives how many answers were checked, and a line for each that was wrong."""
    whole = answers.read_text().split("\n")[:-1]
    found = {(one["statement"], one["digest"]): one for one in map(json.loads, whole)}
    times = Counter(
        (int(run["statement"]), run["digest"], int(run["epoch"])) for run in log if not run["error"]
    )
    faults = []
    for (number, digest, epoch), count in times.items():
        rows = from_text(found[number, digest]["types"], found[number, digest]["rows"])
        statement = sample["statements"][number]
        if epoch not in nights_at:
            fault: str | None = "no load was acknowledged with that epoch"
        else:
            fault = difference(rows, expected[nights_at[epoch], number], statement["ordered"])
        faults += [f"at epoch {epoch}, {fault}: {statement['sql']:.500}"] * count if fault else []
    return times.total(), faults
