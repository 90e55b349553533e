"""Decides whether the fact table's outcome is one that PostgreSQL could have given.

An outcome that differs from the ordinary table's is excused only by PostgreSQL's own behaviour:

- An answer must have every property that PostgreSQL's answers share over other plans and other
  orders of the stored rows, and may have nothing that none of them has. That excuses ties, and
  which of several equal values is shown.
- A value may print differently from an equal one if PostgreSQL shows both in one column, for the
  statement or for a part of it. A hash table's order can make all its runs choose alike.
- An outer query's column as a key of grouping sets is NULL in subtotals, but PostgreSQL sorts and
  compares it as a constant. So it is asked again with a key that seems to depend on the row.
- An error must be one that PostgreSQL raises for the same statement and rows, under some plan,
  estimate or order. If PostgreSQL fails too, it may be any error that the statement holds.
- An error may be missing only if no value that fails is needed: the answer must be PostgreSQL's
  both with NULL and with a constant in place of each such value.

A statement that PostgreSQL finds ill-formed must be refused with the same error, and one that it
finishes in time must not time out. Doubles may also differ by rounding, since PostgreSQL rounds a
sum at every row.
"""

import bisect
import functools
import itertools
import math
import re
import unicodedata
from collections import Counter, defaultdict
from decimal import MAX_PREC, Context, Decimal
from typing import NamedTuple

from . import tables
from .lenient import with_varying_keys
from .session import Session, show
from .shrink import simpler

TEXT, FLOAT8, INTERVAL, NUMERIC = 25, 701, 1186, 1700
DAYS_IN = {b"y": 360, b"m": 30, b"d": 1}  # As PostgreSQL compares intervals.
TIMED_OUT = "57014"
# Any other error means that the statement is ill-formed. Casting NaN to an integer is 0A000.
ERRORS_OF_DATA = ("21", "22", "23", "0A000")
MOST_ORDERS = 128  # So that, in a table of the default size, each fact comes first and last once.
MOST_PARTS = 3000  # A few seconds.
MOST_COST, MOST_ROWS = 40_000, 5000  # For a large table: about eight scans of it.
PLANS = [
    "",
    "enable_hashagg enable_presorted_aggregate",
    "enable_sort enable_incremental_sort enable_presorted_aggregate",
    "enable_hashjoin enable_mergejoin",
    "enable_nestloop enable_mergejoin",
    "enable_nestloop enable_hashjoin",
    "enable_hashjoin enable_mergejoin enable_material enable_memoize",
]
ENLARGE = """SELECT pg_restore_relation_stats('schemaname', 'pg_temp', 'relname', '{table}',
  'reltuples', 1e7::real);"""
REORDER = """
WITH old AS (DELETE FROM {table} RETURNING ctid AS place, {table} AS whole)
INSERT INTO {table} SELECT (whole).* FROM (
  SELECT whole, row_number() OVER (ORDER BY hashtextextended(place::text, {shuffle})) n,
    count(*) OVER () total FROM old) o
ORDER BY (n + {turn}) % total;
"""


class Verdict(NamedTuple):
    kind: str
    differs: bool = False
    got: str = ""
    right: str = ""


SAME_ANSWER, SAME_ERROR = Verdict("same answer"), Verdict("same error")
ILL_FORMED, TOO_SLOW = Verdict("ill-formed"), Verdict("the ordinary table timed out")
TOO_COSTLY = Verdict("left out, as too costly for a large table")
TOO_LATE = "timed out"
OTHER_CHOICE = Verdict("excused: PostgreSQL's answer varies")
OTHER_SPELLING = Verdict("excused: another of the statement's equal values")
CONSTANT_KEY = Verdict("excused: PostgreSQL takes an outer key for a constant")
POSSIBLE_ERROR = Verdict("excused: PostgreSQL can raise that error")
NEEDLESS_ERROR = Verdict("excused: the value that fails isn't needed")


def is_ordered(sql):
    sql = sql.partition("; EXECUTE")[0]
    while (flatter := re.sub(r"\([^()]*\)", "", sql)) != sql:
        sql = flatter
    return "ORDER BY" in sql


def sort_value(cell, oid):
    """The same for values that print differently and may come in either order."""
    if cell and oid in (NUMERIC, FLOAT8) and cell != b"NaN":
        return Decimal(cell.decode())
    if cell and oid == INTERVAL and b"infinity" not in cell:
        days = sum(int(n) * DAYS_IN[unit] for n, unit in re.findall(rb"(-?\d+) ([ymd])", cell))
        time = re.search(rb"(-?)(\d+):(\d+):([\d.]+)", cell)
        seconds = time and (int(time[2]) * 60 + int(time[3])) * 60 + float(time[4])
        return days * 86400 + ((-seconds if time[1] else seconds) if time else 0)
    return cell


def by_value(outcome, is_blind):
    """The outcome with one spelling for each value, and the set of spellings that each had."""
    spellings, results = defaultdict(set), []

    def plain(cell, oid):
        value = sort_value(cell, oid)
        if isinstance(value, Decimal):
            value = value.normalize(Context(prec=MAX_PREC)) if value else 0
        elif is_blind and cell and oid == TEXT:
            value = unicodedata.normalize("NFD", cell.decode().casefold()).encode("ascii", "ignore")
        text = value if isinstance(value, bytes | None) else f"{value}".removesuffix(".0").encode()
        spellings[oid, text].add(cell)
        return text

    for result in outcome.results:
        types = [oid for _, oid, _ in result.columns]
        results.append(result._replace(rows=[tuple(map(plain, row, types)) for row in result.rows]))
    return outcome._replace(results=tuple(results)), spellings


def properties(outcome, ordered):
    """What can be said of an answer. Two answers with the same properties are the same."""
    found = set()
    for at, result in enumerate(outcome.results):
        found.add((at, "tag", result.tag))
        # Exact counts, not least ones: each group may choose among equal values by itself,
        # so ours may show a value less often than any one order of the facts does.
        found.update((at, "row", row, count) for row, count in Counter(result.rows).items())
        for column, cells in enumerate(zip(*result.rows, strict=True)):
            found.update((at, "cell", column, *counted) for counted in Counter(cells).items())
        if ordered and at == 0:
            types = [oid for _, oid, _ in result.columns]
            keys = (tuple(map(sort_value, row, types)) for row in result.rows)
            found.update((at, "place", key, n) for n, key in enumerate(keys))
    return found


def contents(outcome, is_blind):
    """What an answer has, in pieces so small that one of PostgreSQL's runs should show each.

    Each cell may choose among equal values by itself, and a list among the orders of its elements.
    """

    def as_bag(cell):
        return cell and tuple(sorted(re.split(rb"([,>{}])", cell)))

    found = set()
    plain = by_value(outcome, is_blind)[0]
    for at, (result, values) in enumerate(zip(outcome.results, plain.results, strict=True)):
        found.add((at, "tag", result.tag))
        for row in result.rows:
            found.update((at, "cell", column, as_bag(cell)) for column, cell in enumerate(row))
        for row, count in Counter(tuple(map(as_bag, row)) for row in values.rows).items():
            found.update((at, "row", row, copy) for copy in range(count))
    return found


def is_rounding(one, other):
    """Where PostgreSQL's roundings cancel badly, it has a trace of noise in place of 0."""
    a, b = float(one), float(other)
    if a == 0 and b == 0:
        return one == other
    return math.isclose(a, b, rel_tol=1e-11, abs_tol=1e-9 if 0 in (a, b) else 0)


def rounded_like(outcome, model):
    """Gives each double the text of one in the model that it differs from only by rounding."""

    def doubles(result):
        return [at for at, (_, oid, _) in enumerate(result.columns) if oid == FLOAT8]

    known = {
        row[at] for result in model.results for at in doubles(result) for row in result.rows
    } - {None}
    known = sorted(known - {b"NaN"}, key=lambda cell: (float(cell), cell))

    @functools.cache
    def snap(cell):
        if cell is None or not math.isfinite(value := float(cell)):
            return cell
        reach = max(abs(value) * 2e-11, 2e-9)
        low, high = (bisect.bisect(known, value + side * reach, key=float) for side in (-1, 1))
        return next((other for other in known[low:high] if is_rounding(cell, other)), cell)

    results = []
    for result in outcome.results:
        if columns := doubles(result):
            rows = [
                tuple(snap(cell) if at in columns else cell for at, cell in enumerate(row))
                for row in result.rows
            ]
            result = result._replace(rows=rows)
        results.append(result)
    return outcome._replace(results=tuple(results))


class Judge:
    """One thread's."""

    def __init__(self, url, timeout_s, is_large=False):
        self.is_large = is_large
        self.ours = Session(url, timeout_s, ordinary=False)
        self.ordinary = Session(url, timeout_s, ordinary=True)

    def close(self):
        self.ours.close()
        self.ordinary.close()

    def verdict(self, statement, settings=""):
        """`settings` is SQL that comes first on the fact table's side."""
        sql = statement.sql()
        if self.is_large and not self._is_cheap(sql):
            return TOO_COSTLY
        right = self.ordinary.run(sql)
        if right.error == TIMED_OUT:
            return TOO_SLOW
        return self.compare(statement, self.ours.run(sql, settings), right)

    def compare(self, statement, got, right):
        sql = statement.sql()

        def difference(kind):
            return Verdict(kind, True, *contrast(got, right))

        if got.error == TIMED_OUT:
            return difference(TOO_LATE)
        if right.error and not right.error.startswith(ERRORS_OF_DATA):
            if got.error != right.error:
                return difference(f"not refused with {right.error}")
            return ILL_FORMED._replace(right=str(right))
        if got.error and got.error == right.error:
            return SAME_ERROR
        if got.error:
            if self._can_raise(statement, got.error, fails=bool(right.error)):
                return POSSIBLE_ERROR
            return difference(f"{'other' if right.error else 'false'} error {got.error}")
        if right.error:
            for stand_in in "null", "value":
                runs = self._runs(statement.sql(lenient=True), _leniency(stand_in))
                if not _is_among(got, runs, sql):
                    return difference(f"missed error {right.error}")
            return NEEDLESS_ERROR
        if [result.columns for result in got.results] != [r.columns for r in right.results]:
            return Verdict(
                "other columns", True, *(str(o.results[0].columns) for o in (got, right))
            )
        if _is_among(got, [right], sql):
            return SAME_ANSWER
        if _is_among(got, itertools.chain([right], self._runs(sql)), sql):
            return OTHER_CHOICE
        varying = with_varying_keys(statement)
        if varying and _is_among(got, self._runs(varying, _leniency("null")), sql):
            return CONSTANT_KEY
        if self._spells_otherwise(statement, got, right):
            return OTHER_SPELLING
        return difference("wrong answer")

    def _is_cheap(self, sql):
        """Whether PostgreSQL expects to read the facts a few times, and to give few rows."""
        found = re.search(r"\.\.([\d.]+) rows=(\d+)", self.ordinary.plan(sql, costs=True))
        return not found or (float(found[1]) <= MOST_COST and int(found[2]) <= MOST_ROWS)

    def _spells_otherwise(self, statement, got, right):
        sql = statement.sql()
        is_blind = "COLLATE blind" in sql
        plain, ours = by_value(got, is_blind)
        runs = (by_value(run, is_blind)[0] for run in itertools.chain([right], self._runs(sql)))
        if not _is_among(plain, runs, sql):
            return False
        theirs = by_value(right, is_blind)[1]
        unseen = [cells | theirs[key] for key, cells in ours.items() if cells - theirs[key]]
        # Two steps may be needed to get past both a grouping and what is computed from its groups.
        parts = list(dict.fromkeys(simpler(statement)))
        further = (smaller for part in parts for smaller in simpler(part))
        tried = itertools.islice(
            itertools.chain(parts, further), 30 if self.is_large else MOST_PARTS
        )
        # With several aggregates it takes more, so each row is also made a group of its own.
        ungrouped = re.sub(r" GROUP BY (DISTINCT )?", r"\g<0>random(), ", sql)
        for other in itertools.chain(
            [ungrouped] * (not self.is_large), (part.sql() for part in tried)
        ):
            if not unseen:
                break
            for result in self.ordinary.run(other).results:
                for column in map(set, zip(*result.rows, strict=True)):
                    unseen = [cells for cells in unseen if not cells <= column]
        return not unseen

    def _can_raise(self, statement, error, fails):
        if not error.startswith(ERRORS_OF_DATA):
            return False
        sql = statement.sql()
        # Which side of a join is read first, even if the other is empty, depends on their sizes.
        enlarged = (
            run
            for name in ["facts", *tables.LOADED]
            if re.search(rf"\b{name}\b", sql)
            for run in self._runs(sql, ENLARGE.format(table=name), orders=0)
        )
        runs = itertools.chain(self._runs(sql), enlarged)
        if fails:
            lenient = statement.sql(lenient=True)
            others = (
                self._runs(lenient, _leniency(s, error), len(PLANS)) for s in ("null", "value")
            )
            # A stand-in can settle a test before its other operand is reached.
            setup = _leniency("null", error)
            parts = (
                self.ordinary.run(part.sql(lenient=True), setup) for part in simpler(statement)
            )
            runs = itertools.chain(*others, parts, runs)
        return any(run.error == error for run in runs)

    def _runs(self, sql, before="", orders=MOST_ORDERS):
        """PostgreSQL's outcomes under each plan, and then with the rows in other orders too."""
        for turn in range(-len(PLANS), min(orders, len(PLANS)) if self.is_large else orders):
            switches = PLANS[turn % len(PLANS)].split()
            setup = before + "".join(f"SET LOCAL {switch} = off;" for switch in switches)
            if turn % 2:  # The joins in the order in which they are written.
                setup += "SET LOCAL join_collapse_limit = 1; SET LOCAL from_collapse_limit = 1;"
            if turn >= 0:
                names = tables.OWN | tables.LOADED
                own = [name for name in names if re.search(rf"\b{name}\b", sql)]
                setup += REORDER.format(table="facts", shuffle=turn * self.is_large, turn=turn)
                setup += "".join(REORDER.format(table=name, shuffle=turn, turn=0) for name in own)
            outcome = self.ordinary.run(sql, setup)
            yield outcome
            if outcome.error == TIMED_OUT:
                return


def _leniency(stand_in, raised=""):
    return f"SET LOCAL lenient.stand_in = '{stand_in}'; SET LOCAL lenient.raise = '{raised}';"


def _is_among(got, runs, sql):
    """Whether `got` has all that the runs' answers share, and only what some of them have."""
    ordered, is_blind, lacking = is_ordered(sql), "COLLATE blind" in sql, None
    for run in runs:
        if run.error:
            continue
        if run.results == got.results:
            return True
        if lacking is None:
            rounded = rounded_like(got, got)
            ours, unseen = properties(rounded, ordered), contents(rounded, is_blind)
        rounded = rounded_like(run, got)
        theirs = properties(rounded, ordered)
        lacking = theirs - ours if lacking is None else lacking & theirs
        unseen -= contents(rounded, is_blind)
        if not lacking and not unseen:
            return True
    return False


def contrast(got, right):
    """The two outcomes as text, without the rows that they share."""
    for ours, theirs in zip(got.results, right.results, strict=False):
        a, b = Counter(ours.rows), Counter(theirs.rows)
        if a != b:
            shared = f", and {(a & b).total()} rows that both have" if a & b else ""
            return (
                f"{ours.tag}: {show(list((a - b).elements()))}{shared}",
                f"{theirs.tag}: {show(list((b - a).elements()))}",
            )
    return str(got), str(right)
