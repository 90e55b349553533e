# Orders were lost behind constant keys, lateral columns and lists

**Found by** a model testing composed statements, as three leads. The lateral column was found by reading while they were mended.

**How it showed.** Each gave other rows or values than PostgreSQL.

| Statement | Cause | Fix |
|---|---|---|
| A `LIMIT` over a subquery that is sorted by a column of `LATERAL (SELECT -v.serial k)` | The column reads nothing of its own query, so it was taken for a constant, and the sort was dropped | A lateral column is constant only if it reads no row at all |
| `ORDER BY year LIMIT 5` over rows that are sorted by `k, year, serial`, where `k` is a constant that comes through `(r).*`, an expression of a constant column, or a column that a subquery's `WHERE` fixes | PostgreSQL drops such a key, and doesn't sort again. Only a bare constant column was known to be one | `PassesOnConstant` follows fields, expressions and those conditions |
| `any_value` by participant over a sorted list, with an `EXISTS` of facts | The list's order counted only if it began with the groups' keys, and those were never recognized. Hashed groups keep any order | An `ORDER BY` always counts for `any_value` |
| A look-up's first row of a sorted list that has look-ups of its own, with exchanges | The list was dealt out by participant | Such a look-up is in no plan that exchanges rows |

**What failed on the way.** Counting the order of `VALUES` too took the common `any_value(name)` of a list of codes off the nodes, which an existing test showed. PostgreSQL's sorted groups don't keep that order either.
A model testing the fix showed that a lateral `current_date` is constant too, and that a sorted `WITH` query may lie under a subquery.

**Cost.** The last two are left to PostgreSQL, which may make a request for each of the list's rows.

**Test.** `tests/cluster/test_order_of_subqueries.py`: "only by a lateral column" and the three "behind ... of". `test_order_of_lookups.py`: "any_value of each" and `test_no_exchange_deals_out_a_list_whose_first_row_is_wanted`.
