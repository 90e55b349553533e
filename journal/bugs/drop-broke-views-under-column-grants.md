# Dropping a column broke the views of users who were granted only some columns

**Found by** trying such a view after `alter --drop`. No release had the bug.

**How it showed.** Every statement on a view that named the column failed with "attribute 6 of relation with OID 16566 does not exist", even one that didn't read it.

**Cause.** PostgreSQL checks the rights on each column that a view names, unless its owner may read the whole table.

**Fix.** Dropped columns are taken off that list before the check. The compiler still refuses to read one.

**Test.** `test_a_dropped_column_is_purged_and_never_returns` in `tests/cluster/test_changing_columns.py`.
