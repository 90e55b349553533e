"""Asks the same query of Shellcube and of an engine that is known to be right."""

import re
import tempfile
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from bench.answers import difference
from bench.dataset import declared_columns
from bench.machine import CORES
from bench.peers import open_duckdb, sql_list


@dataclass
class Answer:
    rows: list
    types: list | None = None
    error: str | None = None  # An SQLSTATE and message.


class DuckDbJudge:
    """Holds the rows of the raw files."""

    def __init__(self, table, schema):
        self.table = table
        self.columns = declared_columns(schema)
        self.database = open_duckdb()
        self.database.execute(f"SET threads = {min(8, CORES)}")
        # With ORDER BY on text and a LIMIT, this optimizer can fail with "Invalid unicode".
        self.database.execute("SET disabled_optimizers = 'row_group_pruner'")
        self.database.execute(f"CREATE TABLE {table} ({declaration(self.columns)}, batch text)")

    def add(self, batch, files):
        self.database.execute(
            f"INSERT INTO {self.table} BY NAME "
            f"SELECT *, ? AS batch FROM read_parquet({sql_list(files)})",
            [batch],
        )

    def withdraw(self, entity, condition, listing):
        """Drops the entities that meet the condition, and lists them in a file."""
        self.database.execute(
            f"COPY (SELECT DISTINCT {entity} FROM {self.table} WHERE {condition}) TO '{listing}' "
            f"(FORMAT csv, HEADER false); DELETE FROM {self.table} WHERE {condition}"
        )

    def retract(self, batch):
        self.database.execute(f"DELETE FROM {self.table} WHERE batch = ?", [batch])

    def ask(self, query):
        with self.database.cursor() as cursor:
            # On a loaded machine it has waited for ever in the middle of streaming a large result.
            cursor.execute("SET streaming_buffer_size = '8GB'")
            for step in query.setup:
                cursor.execute(step)
            return Answer(cursor.execute(query.duckdb or _prepare(cursor, query)).fetchall())


def declaration(columns):
    return ", ".join(f"{name} {sql_type}" for name, sql_type in columns.items())


def _prepare(connection, query):
    if not query.arguments:
        return query.sql
    connection.execute(f"PREPARE question AS {query.sql}")
    return f"EXECUTE question({query.arguments})"


class Session:
    """A connection to a gateway, with the result cache off."""

    def __init__(self, url):
        self.connection = psycopg.connect(url, autocommit=True, prepare_threshold=None)
        self.connection.execute("SET shellcube.result_cache = off")
        self.connection.execute("SET plan_cache_mode = force_generic_plan")
        self.connection.execute("SET statement_timeout = '60s'")

    def close(self):
        self.connection.close()

    def shadow(self, judge):
        """Hides the fact table, from this session, behind an ordinary table of the judge's rows."""
        self.connection.execute(
            f"CREATE TEMPORARY TABLE {judge.table} ({declaration(judge.columns)})"
        )
        with tempfile.TemporaryDirectory() as scratch:
            rows = Path(scratch) / "rows.csv"
            judge.database.execute(
                f"COPY (SELECT * EXCLUDE batch FROM {judge.table}) TO '{rows}' (HEADER false)"
            )
            with self.connection.cursor().copy(
                f"COPY {judge.table} FROM STDIN (FORMAT csv)"
            ) as copy:
                copy.write(rows.read_bytes())
        self.connection.execute(f"ANALYZE {judge.table}")
        self.connection.execute("SET enable_nestloop = off")  # Quadratic on a poor estimate.
        return self

    @contextmanager
    def _statement(self, query, settings):
        try:
            with self.connection.transaction(force_rollback=True):
                for step in (*settings, *query.setup):
                    self.connection.execute(step)
                yield _prepare(self.connection, query)
        finally:
            if query.arguments:
                self.connection.execute("DEALLOCATE ALL")

    def ask(self, query, *settings):
        try:
            with self._statement(query, settings) as sql:
                cursor = self.connection.execute(sql)
                types = [column.type_display for column in cursor.description]
                return Answer(cursor.fetchall(), types)
        except psycopg.Error as error:
            if self.connection.broken:
                pytest.fail(f"the connection broke on {query}: {error}")
            return Answer([], error=f"{error.sqlstate} {error}")

    def plan(self, query, *settings):
        with self._statement(query, settings) as sql:
            lines = self.connection.execute(f"EXPLAIN (COSTS off) {sql}")
            return "\n".join(line for (line,) in lines)


def paths(plan):
    """The path that each scan of the fact table takes."""
    return re.findall(r"^ *Path: (.*)$", plan, re.MULTILINE)


def spelled(rows):
    """Makes the digits of a numeric count, as in 1.50 against 1.5."""
    return [tuple(str(cell) if isinstance(cell, Decimal) else cell for cell in row) for row in rows]


def disagreement(query, found, expected):
    if found.error or expected.error:
        same = (found.error or "")[:5] == (expected.error or "")[:5] and found.error[:2] == "22"
        return None if same else f"error {found.error}, expected {expected.error}"
    if expected.types is None:
        return difference(found.rows, expected.rows, query.ordered)
    if found.types != expected.types:
        return f"types {found.types}, expected {expected.types}"
    return difference(spelled(found.rows), spelled(expected.rows), query.ordered)


def fault_in(query, session, judge):
    """Why the query's answer is wrong or wasn't worked out on the nodes, if either is so."""
    found = session.ask(query)
    if fault := disagreement(query, found, judge.ask(query)):
        return fault
    if found.error:
        return None
    plan = session.plan(query)
    # PostgreSQL drops a scan whose filter it can prove false.
    scanned = paths(plan) or "One-Time Filter: false" in plan
    if not scanned or (not query.streams and any("rows" in path for path in paths(plan))):
        return f"not pushed down: {plan}"
    if paths(plan) and (
        query.in_plan not in plan or (query.not_in_plan and query.not_in_plan in plan)
    ):
        return f"only partly pushed down: {plan}"
    if "cube" in paths(plan):
        assembled = session.ask(query, "SET LOCAL shellcube.use_cubes = off")
        if Counter(map(repr, assembled.rows)) != Counter(map(repr, found.rows)):
            return f"the cube and assembly paths differ: {found} against {assembled}"
    return None


def fail_on_any(queries, fault_of):
    """Fails with the shortest queries for which `fault_of` gives a description."""
    faults = [(query, fault) for query in queries if (fault := fault_of(query))]
    faults.sort(key=lambda pair: len(pair[0].sql))
    report = [f"{len(faults)} of {len(queries)} queries failed. The shortest:"]
    for query, fault in faults[:3]:
        steps = [f"{step:.300}" for step in query.setup]
        report += [
            "; ".join([*steps, query.sql]) + f" -- {query.arguments}",
            f"    {fault:.600}",
        ]
    if faults:
        pytest.fail("\n".join(report), pytrace=False)
