# A total from another `SELECT` reveals a masked cell

**Found by** a model mending [the same for `ROLLUP`](rollup-revealed-a-masked-cell.md).

**How it showed.** Sums by ward, `UNION ALL` the sum of all wards, gave the masked ward's by subtraction. A wide `FILTER` beside narrower ones can do the same.

**Cause.** Each `SELECT` is masked by itself, and filters are not compared.

**Open.** It is the subtraction of two statements, written as one. To refuse a second reading of the table would also refuse every percentage of a total.

**Cost.** None.

**Test.** `test_no_total_of_another_select_includes_a_masked_cell` in tests/cluster/test_small_counts.py, expected to fail.
