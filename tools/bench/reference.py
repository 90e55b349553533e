"""Checks every answer that Shellcube gave against DuckDB's."""

import hashlib
import pickle
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb

from bench.answers import Row, difference
from bench.peers import DuckDb, duckdb_sql, open_duckdb, sql_list
from bench.system import Observed

SHOWN_FAULTS = 5
ASKED_AT_ONCE = 8  # Each uses every core, and the widest need 250 bytes for each fact.


def _ask(
    database: duckdb.DuckDBPyConnection, workload: dict[str, Any], questions: list[str]
) -> dict[str, list[Row]]:
    def ask_share(first: int) -> dict[str, list[Row]]:
        with database.cursor() as cursor:
            for steps in workload["setup"].values():
                for step in steps:
                    cursor.execute(duckdb_sql(step))
            share = questions[first::ASKED_AT_ONCE]
            return {sql: list(cursor.execute(sql).fetchall()) for sql in share}

    with ThreadPoolExecutor(ASKED_AT_ONCE) as pool:
        shares = pool.map(ask_share, range(ASKED_AT_ONCE))
        return {sql: rows for share in shares for sql, rows in share.items()}


def _expected(
    workload: dict[str, Any], files: Sequence[Path], questions: set[str], loaded: DuckDb | None
) -> dict[str, list[Row]]:
    """DuckDB's answers, which are kept beside the files for later runs."""
    inputs = repr((files, workload["setup"])).encode()
    kept = files[0].parent / f"answers-{hashlib.sha256(inputs).hexdigest()[:12]}.pickle"
    answers: dict[str, list[Row]] = pickle.loads(kept.read_bytes()) if kept.exists() else {}
    known = len(answers)
    if loaded:
        for sql in (questions - answers.keys()) & loaded.answers.keys():
            columns = (column.to_pylist() for column in loaded.answers[sql].columns)
            answers[sql] = list(zip(*columns, strict=True))
    if missing := sorted(questions - answers.keys()):
        print(f"asking DuckDB {len(missing)} questions", file=sys.stderr)
        database = loaded.database if loaded else open_duckdb()
        if not loaded:  # The files are read in place, since they need not fit in memory.
            database.execute("SET GLOBAL parquet_metadata_cache = true")
            database.execute("SET temp_directory = ?", [str(kept.parent / "spilled")])
            database.execute(f"CREATE VIEW visits AS FROM read_parquet({sql_list(files)})")
        answers |= _ask(database, workload, missing)
    if len(answers) > known:
        kept.write_bytes(pickle.dumps(answers))
    return answers


def check(
    observed: Observed,
    workload: dict[str, Any],
    files: Sequence[Path],
    loaded: DuckDb | None = None,
) -> dict[str, int]:
    """Counts right, wrong and failed executions, and prints a few of the bad ones.

    `loaded`, if given, already holds the rows of `files`.
    """
    statements = workload["statements"]
    questions = {duckdb_sql(statements[number]) for number, _ in observed.answers}
    return compare(observed, workload, _expected(workload, files, questions, loaded))


def compare(
    observed: Observed, workload: dict[str, Any], expected: dict[str, list[Row]]
) -> dict[str, int]:
    """The same, given DuckDB's answer to each statement's text."""
    statements = workload["statements"]
    wrong = {}
    for (number, digest), rows in observed.answers.items():
        statement = statements[number]
        if fault := difference(rows, expected[duckdb_sql(statement)], statement["ordered"]):
            wrong[number, digest] = fault
    faults = [(number, fault) for (number, _), fault in wrong.items()][:SHOWN_FAULTS]
    for place, fault in [*faults, *list(observed.errors)[:SHOWN_FAULTS]]:
        sql = "not in the file" if place is None else statements[place]["sql"]
        print(f"statement {place}: {sql:.600}\n  {fault:.600}", file=sys.stderr)
    return {
        "checked": observed.times.total(),
        "unchecked": observed.unchecked,
        "different": len({duckdb_sql(statements[number]) for number, _ in observed.answers}),
        "wrong": sum(observed.times[key] for key in wrong),
        "failed": observed.errors.total(),
    }
