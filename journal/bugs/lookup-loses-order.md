# A look-up by participant lost a sorted subquery's order

**Found by** a model testing SQL.

**How it showed.** `SELECT pid, (look-up) FROM (SELECT * FROM scores ORDER BY score DESC) s LIMIT 5` gave five arbitrary participants. An array that
was mapped through `unnest` got its counts in the wrong places.

**Cause.** The subquery's rows were gathered, sent to their slices, and came back in the slices' order. Nothing recorded that they had had one.

**Fix.** Where `FROM` is one sorted subquery, `VALUES` or function, with lateral entries at most, PostgreSQL numbers its rows and sorts the result by
that. Refusing would have cost a request for each row. That is done only if an aggregate or a window needs the order.

**Cost.** A sort of the result. `array_agg` and `row_number() OVER ()` over such a list take a request for each of its rows.

**Test.** tests/cluster/test_order_of_lookups.py.
