"""Runs a statement on the fact table or on the ordinary one, and undoes what it wrote."""

import re
from typing import NamedTuple

import psycopg

from harness import wait_until

from . import tables

LOST = "lost connection"
WRITES = re.compile(r"\b(INSERT|UPDATE|DELETE|MERGE)\b")
SETTINGS = """
SET search_path = public, types; SET plan_cache_mode = force_generic_plan; SET jit = off;
SET statement_timeout = '{timeout_s} s';
"""
ORDINARY = "".join(
    f"CREATE TEMPORARY TABLE {name} AS TABLE plain.{copy}; ANALYZE {name};"
    for name, copy in [("facts", "original"), *zip(tables.LOADED, tables.LOADED, strict=True)]
)


class Result(NamedTuple):
    tag: str
    columns: tuple[tuple[bytes, int, int], ...]  # Name, type and type modifier.
    rows: list[tuple[bytes | None, ...]]  # As PostgreSQL prints them.


class Outcome(NamedTuple):
    results: tuple[Result, ...] = ()  # The statement's, and then `mine` if it may have changed.
    error: str = ""  # A SQLSTATE, or LOST.
    message: str = ""

    def __str__(self):
        if self.error:
            return f"error {self.error}: {self.message}"
        return "; ".join(f"{result.tag} {show(result.rows)}" for result in self.results)


def show(rows, most=8):
    def text(row):
        return "(" + ", ".join("NULL" if cell is None else cell.decode() for cell in row) + ")"

    return " ".join(map(text, rows[:most])) + " ..." * (len(rows) > most)


class Session:
    """One thread's. The ordinary session has a temporary `facts`, which hides the fact table."""

    def __init__(self, url, timeout_s, ordinary):
        self._url = url
        self.zone = "UTC"
        self._setup = SETTINGS.format(timeout_s=timeout_s) + ORDINARY * ordinary + tables.SESSION
        self._connect()

    def _connect(self):
        def connects():
            try:
                self._connection = psycopg.connect(
                    self._url, autocommit=True, prepare_threshold=None
                )
                self._connection.execute(self._setup)
            except psycopg.OperationalError:
                return False
            return True

        wait_until(connects)

    def close(self):
        self._connection.close()

    def run(self, sql, before=""):
        """`before` is SQL that comes first in the transaction."""
        outcome = self._run(sql, before)
        # One backend's crash ends them all, so only a second loss is this statement's doing.
        return self._run(sql, before) if outcome.error == LOST else outcome

    def _run(self, sql, before):
        writes = bool(WRITES.search(sql))
        changed = ["mine"] * writes + re.findall(r"INSERT INTO (\w+)", before)
        start = f"DEALLOCATE ALL; BEGIN; SET LOCAL timezone = '{self.zone}'"
        script = f"{start}; {before}; {sql}; {'TABLE mine;' * writes} ROLLBACK"
        try:
            try:
                cursor = self._connection.execute(script)
                results = [cursor.pgresult]
                while cursor.nextset():
                    results.append(cursor.pgresult)
                return Outcome(tuple(map(_result, results[-2 - writes : -1])))
            except psycopg.Error as error:
                self._connection.execute("ROLLBACK")
                return Outcome(error=error.sqlstate, message=error.diag.message_primary)
            finally:
                if changed:  # Dead rows would change later plans.
                    self._connection.execute(f"VACUUM {', '.join(changed)}")
        except psycopg.OperationalError as error:
            self.close()
            self._connect()
            return Outcome(error=LOST, message=str(error))

    def plan(self, sql, before="", costs=False):
        """EXPLAIN's text, or "" if planning fails."""
        preparation, _, last = sql.rpartition("; ")
        outcome = self.run(f"{preparation}; EXPLAIN (COSTS {costs}) {last}", before)
        return (
            "" if outcome.error else b"\n".join(row[0] for row in outcome.results[0].rows).decode()
        )


def _result(result):
    fields = range(result.nfields)
    columns = tuple((result.fname(i), result.ftype(i), result.fmod(i)) for i in fields)
    rows = [tuple(result.get_value(row, i) for i in fields) for row in range(result.ntuples)]
    return Result(result.command_status.decode(), columns, rows)
