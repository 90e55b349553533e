# A sorted list lost its order to look-ups of its facts

**Found by** a model testing composed statements.

**How it showed.** Over an analyst's sorted table, with a count of each row's facts, `DISTINCT ON`, `ORDER BY ... LIMIT` and `ntile(4) OVER ()` took other rows than PostgreSQL does.

**Cause.** The list's order was kept only for a reader with no `ORDER BY` of its own, only if a sorted `WITH` query was defined at the same level, and only in the outermost query of a plan.

**Fix.** One function in `plan/own_order.cc` finds the order that a `FROM` gives, at any depth, and each reader of a `WITH` query is told of that one's order.
The list's position becomes the reader's last sort key. A subquery or an aggregate that chooses by the list's order isn't bound into the plan.

**What failed on the way.** The first fix asked the list for more keys than a `DISTINCT ON` has, and so lost the order of `VALUES`, which had been kept.
It also took a participant's sorted groups for a list, though the plan keeps their order, and its keys tripled in size at each subquery. A model testing the fix found all three.

**Cost.** A window or `any_value` that relies on the list's order takes a request for each of its rows. So does a sorted look-up of several rows under an `ORDER BY` whose ties the list breaks,
and a window over a stored `WITH` query that is sorted by more keys, whichever those are.

**Test.** `tests/cluster/test_order_of_lookups.py`.
