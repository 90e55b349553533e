# A look-up lost a sorted view's order

**Found by** a model testing composed statements.

**How it showed.** `(SELECT day FROM newest_first n WHERE n.clinic = v.clinic LIMIT 1)` gave any of the clinic's days.

**Cause.** `decorrelate` made it a `DISTINCT ON`, sorted by the keys and the subquery's own `ORDER BY`. That sort lost the order of what it read. The order of a `UNION ALL`'s branches was lost too.

**Fix.** The sorted subquery's keys are added to that `ORDER BY`. Where they can't be, or an aggregate such as `any_value` heeds the order, the subquery isn't decorrelated.

**Cost.** PostgreSQL then runs it for each outer row. That is so for `LIMIT 1` with no `ORDER BY` over a set operation or a stored `WITH` query, and over a sorted subquery inside a join.

**Test.** `tests/cluster/test_composed_statements.py`: "the first row of a sorted subquery" and the four after it.
