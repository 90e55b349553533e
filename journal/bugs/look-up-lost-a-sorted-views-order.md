# A look-up lost a sorted view's order

**Found by** a model testing composed statements.

**How it showed.** `(SELECT day FROM newest_first n WHERE n.clinic = v.clinic LIMIT 1)` gave any of the clinic's days.

**Cause.** `decorrelate` made it a `DISTINCT ON`, sorted by the keys and the subquery's own `ORDER BY`. That sort lost the order of what it read. The order of a `UNION ALL`'s branches was lost too.

**Fix.** The sorted subquery's keys are added to that `ORDER BY`. If they can't be, and the look-up has no order of its own, it isn't decorrelated. Nor is an `any_value` of sorted rows.

**What failed on the way.** The first fix compared numbers of keys, which an idle key defeats. It also gave up on `max` of doubles, on any `WITH` query and on joins, which then took a request for each fact. A model testing the fix showed both.

**Cost.** PostgreSQL runs the subquery for each outer row, if it is an `any_value`, or a `LIMIT 1` with no `ORDER BY`, over a set operation or over a sorted subquery that can't be followed.

**Test.** `tests/cluster/test_composed_statements.py`: "the first row of a sorted subquery" and the four after it.
