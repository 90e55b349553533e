# A view of a function missed a change of its columns

**Found by** a model testing statements.

**How it showed.** A view that was made in a transaction open over a widening cut bigints to 32 bits. Over a drop, or for a moment during any drop, the column read as NULL.

**Cause.** The planner refits stale readers of tables and views, but didn't look at a function's columns or at a row's fields.

**Fix.** It does.

**Cost.** None.

**Test.** `test_a_view_of_a_function_follows_changes_that_came_before_its_commit` in `tests/cluster/test_widened_views.py`.
