# A value that can't be sorted failed a statement that PostgreSQL answers

**Found by** a model testing SQL.

**How it showed.** `count(ROW(code, point(days, 1)))` gave 42883, and `count(a || b)` of two collations 42P22.

**Cause.** Every look-up table is sorted, whether or not anything compares its values. Those two errors didn't lead to the fallback.

**Fix.** They do now, so PostgreSQL's own plan decides. Leaving such a table unsorted was dropped, since `max` of it would then answer where
PostgreSQL fails.

**Cost.** It has [the fallback's limits](false-errors-without-fallback.md).

**Test.** tests/cluster/test_values_without_order.py.
