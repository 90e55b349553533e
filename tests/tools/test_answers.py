"""The comparison of answers notices every kind of difference, and nothing else."""

from decimal import Decimal

import pytest
from hypothesis import given
from hypothesis import strategies as st

from bench.answers import difference, from_text

ROWS = st.lists(
    st.tuples(
        st.none() | st.sampled_from("abc"), st.integers(0, 3), st.none() | st.floats(1, 1e12)
    ),
    min_size=1,
)


@given(ROWS, st.randoms())
def test_order_and_rounding_do_not_count(rows, chooser):
    found = [(label, count, mean and mean * (1 + 1e-13)) for label, count, mean in rows]
    chooser.shuffle(found)
    assert difference(found, rows) is None


@given(ROWS, st.sampled_from(range(3)))
def test_any_changed_cell_counts(rows, place):
    changed = list(rows[0])
    changed[place] = ["z", 4, (changed[2] or 0) * 1.000001 + 1e-3][place]
    assert difference([changed, *rows[1:]], rows)


@pytest.mark.parametrize(
    ("found", "expected"),
    [
        ([(Decimal("100000000000.01"),)], [(Decimal("100000000000.02"),)]),
        ([(None,)], [(0.0,)]),
        ([(0,)], [(None,)]),
        ([(1,), (1,), (2,)], [(1,), (2,), (2,)]),
        ([], [(1,)]),
    ],
)
def test_small_differences_count(found, expected):
    assert difference(found, expected)


def test_order_counts_when_asked():
    assert difference([(1,), (2,)], [(2,), (1,)], ordered=True)


def test_text_becomes_values():
    rows = from_text([25, 20, 1700, 16], [["1", "2", "3.50", None]])
    assert rows == [("1", 2, Decimal("3.50"), None)]
