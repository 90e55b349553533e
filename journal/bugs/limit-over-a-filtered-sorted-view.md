# A sorted view's further keys were lost behind a second view

**Found by** a model testing composed statements.

**How it showed.** `ORDER BY clinic LIMIT 4` took the cheapest four of a view that is sorted by clinic and cost, but any four of a view that filters that one.

**Cause.** The search for keys that break a reader's ties looked one subquery down.

**Fix.** It follows the order [through any number](sorted-list-lost-its-order.md), and the limit is handed down to the one that sorts.

**Cost.** None was seen.

**Test.** `tests/cluster/test_order_of_subqueries.py`: the two "through a filter".
