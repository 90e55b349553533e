# A restore left out every fact that a dropped column's back-fill had replaced

**Found by** a model testing restores.

**How it showed.** A column was added, filled in by `--replace-by`, and dropped. A plain restore of the epoch before gave an empty table, where it should have asked.

**Cause.** Added columns were sought only among those that the later backup still had.

**Fix.** Those that were dropped after the correction count too.

**Cost.** None.

**Test.** `test_filling_in_a_column_that_was_then_dropped_needs_a_choice` in tests/cluster/test_restore_removals.py.
