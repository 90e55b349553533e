# `DISTINCT ON` doesn't pass on its subquery's order

**Found by** a model testing the planner's fixes.

**How it showed.** `SELECT DISTINCT ON (pid) ... FROM (... ORDER BY pid, cost DESC) s LIMIT 3` takes the right row of each participant, but of other participants than PostgreSQL does.
Look-ups for the rows of such a list, or of an own `UNION ALL` of sorted branches, likewise come in another order. SQL leaves both open. An `ORDER BY` beside the `DISTINCT ON` gives PostgreSQL's answer.

**Cause.** The sort's keys move into the choice of each first row, and nothing records that its reader heeds the order too. `plan/own_order.cc` follows no order through `DISTINCT ON` or a set operation.

**Fix.** A `DISTINCT ON` of sorted rows is given the `ORDER BY` that PostgreSQL's result has, before any other rewrite. A `UNION ALL` with a sorted branch counts as a list.

**What failed.** Doing that over `VALUES` too lost which listed row comes first, which was already kept in another way.

**Cost.** The gateway sorts the chosen rows.

**Test.** `tests/cluster/test_order_of_subqueries.py`.
