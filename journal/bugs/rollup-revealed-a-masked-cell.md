# One `ROLLUP` revealed a masked participant's value

**Found by** a model reviewing 0.3.1.

**How it showed.** The total, less the clinics that were shown, was the cost of the masked clinic's one participant.

**Cause.** Each value was masked by its own participants alone.

**Fix.** [Totals that may include a masked cell are masked too](../masked-totals.md).

**Cost.** Fewer totals are shown.

**Test.** `test_no_total_includes_a_masked_cell` in tests/cluster/test_small_counts.py, and the two after it.
