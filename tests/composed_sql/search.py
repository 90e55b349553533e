"""Runs statements under many plans, and compares each answer with an ordinary table's."""

import multiprocessing
import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import psycopg

from . import tables

STRATEGIES = ["all_groups", "first_values", "prune", "hashes", "exchange", "passes"]
TIMED_OUT = "57014"
# A plan that leaves a subquery to PostgreSQL may send a request for each row that it handles.
MOST_ROWS_HANDLED = 3000


class Failure(NamedTuple):
    sqlstate: str
    message: str


class Trial(NamedTuple):
    sql: str
    right: Counter | Failure
    wrong: dict[str, Counter | Failure]  # By the settings that gave each.
    runs: int = 0  # 0 if PostgreSQL refuses the statement, or it is too large.
    is_pushed: bool = False  # Whether the default plan has no obstacle.
    exchanges: int = 0  # The most in one plan.

    def __str__(self):
        lines = [f"{self.sql};"]
        for settings, got in list(self.wrong.items())[:3]:
            if not isinstance(got, Failure):
                got = f"has {_some(got - self.right)}, lacks {_some(self.right - got)}"
            lines.append(f"-- {settings or 'By default'}: {got}")
        return "\n".join(lines) + "\n"


def _some(rows):
    return dict(rows.most_common(4))


def passes(session):
    """The extension lists them when it refuses a name, so a new one is tried at once."""
    try:
        session.execute("SET shellcube.disabled_passes = none")
    except psycopg.errors.InvalidParameterValue as refusal:
        return refusal.diag.message_hint.partition(":")[2].rstrip(".").split()
    raise AssertionError("a pass is called none")


class Comparer:
    """One thread's."""

    def __init__(self, url, timeout_s):
        self._ours, self._ordinary = (
            psycopg.connect(url, autocommit=True, prepare_threshold=None) for _ in range(2)
        )
        self._ordinary.execute("SET search_path = plain, public")
        for session in self._ours, self._ordinary:
            session.execute(f"SET statement_timeout = '{timeout_s} s'; SET jit = off")
            session.execute("SET shellcube.result_cache = off")
            for id_type in tables.ID_TYPES:
                session.execute(tables.named(tables.VIEWS, id_type))
        off = [*passes(self._ours), "entity_steps, entity_aggregates", "entity_steps, flat_joins"]
        exchange = "SET LOCAL shellcube.repartition_rows = 0;"
        self._plannings = [
            "",
            *(f"SET LOCAL shellcube.disabled_passes = {names};" for names in off),
            exchange,
            "SET LOCAL shellcube.repartition_rows = 1;",  # 0 lets no window span the keys.
            f"{exchange} SET LOCAL shellcube.disabled_passes = gather_tables;",
        ]

    def close(self):
        self._ours.close()
        self._ordinary.close()

    def _plan(self, settings, sql):
        explained = _run(self._ours, f"{settings} EXPLAIN (VERBOSE, COSTS off, FORMAT yaml) {sql}")
        return str(explained)

    def _is_large(self, sql):
        [[[explained]]] = self._ordinary.execute(f"EXPLAIN (ANALYZE, FORMAT json) {sql}")
        return _rows_handled(explained["Plan"]) > MOST_ROWS_HANDLED

    def compare(self, sql, skips_large=False):
        """Settings that give one plan are run only once. Only a top-N gets every strategy."""
        right = _run(self._ordinary, sql)
        if isinstance(right, Failure) or (skips_large and self._is_large(sql)):
            return Trial(sql, right, {})
        plans = {}
        for settings in self._plannings:
            plans.setdefault(self._plan(settings, sql), settings)
        default = next(iter(plans))
        strategies = (
            STRATEGIES if "Offered Limit" in default else [random.Random(sql).choice(STRATEGIES)]
        )
        ways = [*plans.values(), *(f"SET LOCAL shellcube.strategy = {s};" for s in strategies)]
        wrong = {}
        for settings in ways:
            if (got := _run(self._ours, f"{settings} {sql}")) != right:
                wrong[settings] = got
                if isinstance(got, Failure) and got.sqlstate == TIMED_OUT:
                    break
        exchanges = max(plan.count("Exchange") for plan in plans)
        return Trial(sql, right, wrong, len(ways), "Not Pushed" not in default, exchanges)


def _rows_handled(plan):
    own = plan["Actual Loops"] * (plan["Actual Rows"] + 1)
    return own + sum(map(_rows_handled, plan.get("Plans", [])))


def _run(session, script):
    """The rows of its last statement. A script is one transaction."""
    try:
        cursor = session.execute(script)
    except psycopg.Error as error:
        return Failure(error.sqlstate, str(error))
    while cursor.nextset():
        pass
    return Counter(map(repr, cursor))


_worker = {}


def _start_worker(url, timeout_s):
    _worker["comparer"] = Comparer(url, timeout_s)


def _compare(sql):
    return _worker["comparer"].compare(sql, skips_large=True)


def search(url, statements, connections, timeout_s):
    """Yields a Trial for each, in order. The cluster must have the tables."""
    context = multiprocessing.get_context("spawn")
    pool = ProcessPoolExecutor(connections, context, _start_worker, (url, timeout_s))
    try:
        yield from pool.map(_compare, statements, chunksize=5)
    finally:
        pool.shutdown(cancel_futures=True)
