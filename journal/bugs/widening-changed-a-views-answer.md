# Widening a column changed a view's answer

**Found by** a model testing drivers.

**How it showed.** A view of `sum(x)::bigint / 7` gave 14, and then 14.2857. Views of `to_hex(x)` changed too, `x::integer` gave values beyond an integer, and the keys of a join's `to_jsonb` changed.

**Cause.** The gateway printed each view and parsed it again. PostgreSQL stores no cast that does nothing, and chooses functions by their arguments' types.

**Fix.** The stored tree is retyped. The wider type goes only through a list of operators and functions that give the same values for it. Anywhere else the value is cast back, which fails if it doesn't fit.
`CREATE VIEW` now keeps a cast to `integer` or to a `numeric`'s own precision. Materialized views, `BEGIN ATOMIC` functions, rules and row policies are retyped too, and so no longer fail after every widening.
A tree that escapes, such as a view made in an open transaction, is retyped when it is planned.

**Not chosen.** Casting the column back in every view is far simpler, but every saved cohort would fail on the first large id.

**Mistakes in the first fix.** A model that tested it found two. Kept casts made views of ordinary tables read-only, so they are now kept only where a widening can reach. And a shared view whose `numeric` got another scale was replaced in place, so that a materialized view of it rounded.

**Cost.** The planner walks each statement once more. A view that calls a function outside the list fails on large values until it is made again. A view made by 0.4.0 has already lost its idle casts, so its `x::integer` counts as `x`.

**Test.** `tests/cluster/test_widened_views.py`.
