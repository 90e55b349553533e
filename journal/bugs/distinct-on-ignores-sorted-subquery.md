# `DISTINCT ON` over a sorted subquery took another row than PostgreSQL does

**Found by** a model testing the clients.

**How it showed.** `SELECT DISTINCT ON (pid) days FROM (SELECT * FROM visits ORDER BY pid, year DESC) s` gave any visit, and not the latest.
So did an outer `ORDER BY`, or a window's, that was a prefix of the subquery's.

**Cause.** `GroupFactsFirst` replaced the sorted subquery by its groups, which have no order. And `idle_sorts` dropped the subquery's sort whenever
the reader had keys of its own, although PostgreSQL doesn't sort again, and so lets the further keys decide ties.

**Fix.** A sorted subquery isn't grouped first under `DISTINCT ON` or `any_value`. Its sort is kept if it has more keys than the reader sorts by.

**Cost.** Those statements bring their rows to the gateway. With the whole `ORDER BY` beside the `DISTINCT ON`, they still run on the nodes.

**Test.** `tests/cluster/test_first_of_sorted_subquery.py`.
