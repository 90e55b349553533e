# A constant sort key dropped a subquery's order

**Found by** a model testing composed statements.

**How it showed.** `row_number() OVER (PARTITION BY pid ORDER BY (SELECT NULL))` numbered a sorted subquery's rows in no order.

**Cause.** A sort is dropped if its reader has as many keys. Constant and repeated keys were counted, which PostgreSQL drops.

**Fix.** They aren't counted. Nor, when two orders are compared, is a key that `WHERE` holds to one value. Where only such keys differ, the reader sorts by the subquery's keys too.

**Cost.** Where it can't, PostgreSQL does the sort, as for a window with no `ORDER BY`.

**Test.** `tests/cluster/test_order_of_subqueries.py`: "a window in order of".
