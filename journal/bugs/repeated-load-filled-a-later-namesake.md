# A repeated load put a dropped column's values into a later one of its name

**Found by** a model testing the operator's tools.

**How it showed.** The restored epoch had neither column. After an `alter` to today's schema, the load exited 0, and the purged values were back.

**Cause.** Only the restored table's changes were read, and it has no record of a column that it never had.

**Fix.** The other history's changes are read too. The load is refused if the column was dropped, or if the table has both its old name and its last one.

**Cost.** Repeating every command in order now stops at that load, which must leave the column out.

**Test.** `test_a_repeated_load_fills_no_later_namesake_of_an_added_column` in tests/cluster/test_restore_removals.py.
