"""Decides whether two engines gave the same answer."""

import datetime
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from decimal import Decimal
from typing import Any

Row = Sequence[Any]

# DuckDB's floating-point sums depend on row order, and it averages decimals as doubles.
RELATIVE_TOLERANCE = 1e-9
ABSOLUTE_TOLERANCE = 1e-9  # Only beside 0, where the peer's roundings may have failed to cancel.

_PARSERS: dict[int, Callable[[str], Any]] = {
    16: lambda text: text == "t",
    20: int,
    21: int,
    23: int,
    700: float,
    701: float,
    1082: datetime.date.fromisoformat,
    1700: Decimal,
}


def from_text(types: Sequence[int], rows: Sequence[Row]) -> list[Row]:
    """Turns rows in PostgreSQL's text format, with their types' OIDs, into values."""
    parsers = [_PARSERS.get(oid, str) for oid in types]
    return [
        tuple(
            None if cell is None else parse(cell) for parse, cell in zip(parsers, row, strict=True)
        )
        for row in rows
    ]


def _same(found: Any, expected: Any) -> bool:
    if found is None or expected is None or not isinstance(expected, float):
        return bool(found == expected)
    if math.isnan(expected):
        return math.isnan(found)
    noise = ABSOLUTE_TOLERANCE if 0 in (found, expected) else 0
    return math.isclose(found, expected, rel_tol=RELATIVE_TOLERANCE, abs_tol=noise)


def _same_row(found: Row, expected: Row) -> bool:
    return len(found) == len(expected) and all(map(_same, found, expected))


def difference(found: Sequence[Row], expected: Sequence[Row], ordered: bool = False) -> str | None:
    """Describes the first difference, if any. Only the expected floats are matched loosely."""
    if len(found) != len(expected):
        return f"{len(found)} rows, expected {len(expected)}"
    if ordered:
        for number, (row, wanted) in enumerate(zip(found, expected, strict=True), 1):
            if not _same_row(row, wanted):
                return f"row {number} is {row}, expected {wanted}"
        return None

    loose = {place for row in expected for place, cell in enumerate(row) if type(cell) is float}

    def exact_part(row: Row) -> Row:
        return tuple(cell for place, cell in enumerate(row) if place not in loose)

    unmatched = defaultdict(list)
    for row in expected:
        unmatched[exact_part(row)].append(row)
    for row in found:
        candidates = unmatched[exact_part(row)]
        match = next((at for at, other in enumerate(candidates) if _same_row(row, other)), None)
        if match is None:
            alike = candidates or [other for other in expected if other[0] == row[0]] or expected
            return f"unexpected row {row}; expected rows such as {list(alike[:3])}"
        candidates.pop(match)
    return None
