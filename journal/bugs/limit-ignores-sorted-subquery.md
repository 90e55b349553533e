# `LIMIT`, lists and `any_value` ignored the further keys of a sorted subquery

**Found by** a model testing SQL.

**How it showed.** `SELECT serial FROM (SELECT * FROM visits ORDER BY year, serial DESC) s ORDER BY year LIMIT 5` gave other rows than PostgreSQL,
which doesn't sort again.

**Cause.** [The fix for `DISTINCT ON`](distinct-on-ignores-sorted-subquery.md) missed three readers. `share_limit` replaced the subquery's order by
the shorter one. An ordered aggregate counted as ignoring its input's order. `any_value` in steps was the least value.

**Fix.** The subquery keeps its whole order and takes the `LIMIT`. An ordered aggregate counts its keys, and `any_value` takes the first value. The
order that a subquery's window happens to leave is still not kept, since no `ORDER BY` asks for it.

**Cost.** Such a list brings its rows to the gateway. So does such a query with a subquery in its `WHERE`.

**Test.** tests/cluster/test_order_of_subqueries.py.
