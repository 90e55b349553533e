# `DISTINCT ON` beside `generate_series` kept one row of each set

**Found by** a model testing the clients.

**How it showed.** A subquery gave 19,942 rows for 59,826.

**Cause.** The binder always expanded the call before choosing rows. PostgreSQL does so afterwards, unless the call is a sort key.

**Fix.** Such a subquery is left to PostgreSQL.

**Cost.** It streams its facts. A lateral join stays on the nodes.

**Test.** `a series beside DISTINCT ON`, in tests/cluster/test_edges_of_sql.py.
