# Four readers lost the order that decides their ties

**Found by** models testing the planner's fixes, and statements. SQL leaves each of these open, but PostgreSQL keeps the order.

| Reader | Cause | Fix |
|---|---|---|
| A `LIMIT 1` look-up over `LATERAL (VALUES ...)`, `unnest` or a series | Decorrelating sorts by the keys alone | The row's position is the last key. A series with a stride has none, since steps can't number it |
| The same over a sorted view that is joined | Only a lone subquery's keys were taken on | The first entry's are |
| `ORDER BY ... LIMIT`, with a constant column among the subquery's keys | PostgreSQL drops that key, and the orders seemed to differ. It also kept some `DISTINCT ON` from the nodes | It is dropped here too |
| `first_value` over sorted groups, by a key that `WHERE` fixes | The window seemed to have as many keys as the sort, which was dropped | A sort that decides the window's ties counts as longer |

**Cost.** The last brings its groups to the gateway, as it did without the fixed key.

**Test.** `tests/cluster/test_order_of_subqueries.py`.
