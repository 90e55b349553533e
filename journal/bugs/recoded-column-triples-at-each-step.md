# Planning tripled at each subquery that recoded a column

**Found by** a model testing the planner's fixes.

**How it showed.** Ten subqueries of `CASE WHEN n > 1 THEN n - 1 ELSE n END` over facts took 4 s, and twelve over 10 s or failed. With `OFFSET 0` between them, PostgreSQL needs milliseconds.

**Cause.** Both ways of lowering put a column's expression in each place that reads it.

**Fix.** Entity aggregates refuse an expression that has multiplied by 5,000 nodes. Steps compute one that has by 500 as a column of its own.

**Cost.** Such a statement uses no mini-cube.

**Test.** `test_a_column_may_be_recoded_many_times` in `tests/cluster/test_edges_of_sql.py`.
