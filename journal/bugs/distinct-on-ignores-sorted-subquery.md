# `DISTINCT ON` over a sorted subquery takes another row than PostgreSQL does

**Found by** a model testing the clients.

**How it showed.** `SELECT DISTINCT ON (id) days FROM (SELECT * FROM visits ORDER BY id, day DESC) s` gave any visit, and not the
latest.

**Cause.** `IgnoresRepeats` lets `GroupFactsFirst` replace the sorted subquery by its groups. `FollowsInput` drops the sort when
the outer order is a longer prefix of it, for windows too.

**Open.** Not tried yet.

**Cost.** None.

**Test.** `the first of a sorted subquery`, in tests/cluster/test_edges_of_sql.py, expected to fail.
