# `DISTINCT ON` doesn't pass on its subquery's order

**Found by** a model testing the planner's fixes. **Still open.**

**How it showed.** `SELECT DISTINCT ON (pid) ... FROM (... ORDER BY pid, cost DESC) s LIMIT 3` takes the right row of each participant, but of other participants than PostgreSQL does.
Look-ups for the rows of such a list, or of an own `UNION ALL` of sorted branches, likewise come in another order. SQL leaves both open. An `ORDER BY` beside the `DISTINCT ON` gives PostgreSQL's answer.

**Cause.** The sort's keys move into the choice of each first row, and nothing records that its reader heeds the order too. `plan/own_order.cc` follows no order through `DISTINCT ON` or a set operation.

**Fix.** None has been tried. Keeping the sort would stream the facts of every such drill-through. The result should be sorted by the subquery's keys instead.

**Test.** `tests/cluster/test_order_of_subqueries.py`: `test_distinct_on_passes_on_the_order_of_its_subquery`, which is expected to fail.
