# After a drop and an addition, a function gave one column under another's name

**Found by** a model testing statements.

**How it showed.** `sum(cost)` over a function that `RETURNS SETOF visits` was the sum of the ages.

**Cause.** PostgreSQL matches a function's results to its row type by place, skipping dropped columns. A parsed body, or an older view, still gives the dropped one, and an added column makes the counts agree again. Once inlined, nothing read it.
A function whose row type had been [given up](stored-row-blocks-widening.md) shifted the other way. A mere NULL of that type in any view was enough to give it up.

**Fix.** Inlining fails with 42703 if the body gives a dropped column, as running it does. An earlier row type names its table, and functions and casts that give it fail with 42804 once that table has lost a column. A NULL no longer counts as a stored row.

**Not chosen.** Refitting the body would miss those that are text.

**Cost.** None.

**Test.** `test_a_functions_columns_never_shift` in `tests/cluster/test_widened_views.py`.
