# A total from another `SELECT` reveals a masked cell

**Found by** a model mending [the same for `ROLLUP`](rollup-revealed-a-masked-cell.md).

**How it showed.** Sums by ward, `UNION ALL` the sum of all wards, gave the masked ward's by subtraction. A wide `FILTER` beside narrower ones can do the same.

**Cause.** Each `SELECT` is masked by itself, and filters are not compared.

**Fix.** A statement may aggregate each table in only one `SELECT`. Filters that may overlap are [masked together](../masked-totals.md).

**Cost.** A percentage of a total must come from a window or a `ROLLUP`.

**Test.** `test_what_cannot_be_checked_is_refused` and `test_no_wider_filter_includes_a_masked_one` in tests/cluster/test_small_counts.py.
