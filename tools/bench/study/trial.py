"""Asks one question of Shellcube and of DuckDB, and sees how much reached the gateway."""

import time
from dataclasses import dataclass
from typing import Any

import duckdb
import psycopg

from bench.answers import difference
from bench.study.questions import Question

# Room for the groups that a HAVING, a LIMIT or a last small grouping takes away.
SPARE_ROWS = 200


@dataclass
class Trial:
    answer_rows: int
    duckdb_s: float
    error: str | None = None
    wrong: str | None = None  # The first difference from DuckDB's answer.
    seconds: float = 0
    gateway_rows: int = 0

    @property
    def stays_on_nodes(self) -> bool:
        """Whether the gateway got little more than the answer."""
        return not self.error and self.gateway_rows <= 3 * self.answer_rows + SPARE_ROWS


def connect(url: str) -> psycopg.Connection[Any]:
    connection = psycopg.connect(url, autocommit=True, prepare_threshold=None)
    connection.execute("SET shellcube.result_cache = off")
    return connection


def _gateway_rows(plan: dict[str, Any]) -> float:
    """Only Shellcube's scans have a path."""
    own = plan["Actual Rows"] + plan.get("Rows Removed by Filter", 0) if "Path" in plan else 0
    return float(own * plan["Actual Loops"] + sum(map(_gateway_rows, plan.get("Plans", []))))


def ask(
    question: Question, connection: psycopg.Connection[Any], database: duckdb.DuckDBPyConnection
) -> Trial:
    """Each engine's second run is timed."""
    database.execute(question.duckdb).fetchall()
    started = time.monotonic()
    expected = database.execute(question.duckdb).fetchall()
    trial = Trial(len(expected), time.monotonic() - started)
    try:
        [[[explained]]] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {question.sql}")
        trial.gateway_rows = round(_gateway_rows(explained["Plan"]))
        started = time.monotonic()
        found = connection.execute(question.sql).fetchall()
        trial.seconds = time.monotonic() - started
        trial.wrong = difference(found, expected, question.ordered)
    except psycopg.Error as error:
        trial.error = str(error).partition("\n")[0]
    return trial
