# A constant sort key dropped a subquery's order

**Found by** a model testing composed statements.

**How it showed.** `row_number() OVER (PARTITION BY pid ORDER BY (SELECT NULL))` numbered a sorted subquery's rows in no order.

**Cause.** A sort is dropped if its reader has as many keys. Constant and repeated keys were counted, which PostgreSQL drops.

**Fix.** They aren't counted.

**Cost.** PostgreSQL does such a sort, as for a window with no `ORDER BY`.

**Test.** `tests/cluster/test_order_of_subqueries.py`: "a window in order of".
