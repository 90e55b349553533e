# A dropped column read as NULL, or crashed PostgreSQL

**Found by** reading what PostgreSQL does with dropped columns, while mending [views' widening](widening-changed-a-views-answer.md).

**How it showed.** After `alter --drop y`, a view or function that took `y` as a field of a whole row gave NULL. A view of `t LEFT JOIN own USING (y)`, where `own.y` is a `bigint`, crashed the backend and so ended every session on the gateway.

**Cause.** The gateway hides a column while views still name it, which PostgreSQL never does. Only the scan refused such a column. A dropped field is NULL by PostgreSQL's design, and its rewriter erases a join's dropped column, to which the planner then follows a null pointer.

**Fix.** After hiding a column, and at each start, the gateway fits the stored trees: such a field gets a check that raises 42703, and such a key a form that the rewriter leaves alone.
A check in the planner's hook alone would have missed the SQL functions that PostgreSQL inlines later.

A model that tested this fix found another crash, in views with a `UNION` or an `array_agg(DISTINCT y)`. The pass that groups facts early took its keys from `expandRTE`, which gives a NULL constant for a dropped column. It now gets the hidden column, which the scan refuses. The same model found NULLs from an inlined function that returns the table's rows, whose column now counts as such a field.

**Cost.** A drop ends a session whose transaction has read such a view.

**Test.** `test_a_dropped_column_is_neither_read_nor_shared` in `tests/cluster/test_column_histories.py`.
