# A `UNION ALL` dropped its branches' `ORDER BY`, and mixed the branches

**Found by** a model testing SQL.

**How it showed.** `A UNION ALL B LIMIT 1` gave a row of B although A had one. Sorted branches came in no order, so lists and `DISTINCT ON` over them
differed from PostgreSQL's.

**Cause.** `idle_sorts` took every set operation to ignore its inputs' order. The union then ran as a step, a participant at a time.

**Fix.** A `UNION ALL` passes its reader's need of order on to its branches. One whose rows are read as they come is left to PostgreSQL, and each
branch gets its `LIMIT`. Under a filter or a join, branches without `ORDER BY` still come in no fixed order, as SQL allows: leaving those to
PostgreSQL would have streamed every fact.

**Cost.** Sorted branches bring their rows to the gateway, unless there is a `LIMIT`.

**Test.** tests/cluster/test_order_of_subqueries.py.
