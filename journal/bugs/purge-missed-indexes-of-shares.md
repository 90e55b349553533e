# `purged` was true while an index or extended statistics on a shared table held withdrawn values

**Found by** a model testing rights.

**How it showed.** The administrator ran `CREATE INDEX`, or `CREATE STATISTICS` and `ANALYZE`, on a shared table. After a withdrawal and its purge,
the index's file still had the participant's value, and `pg_stats_ext` showed it beside the id.

**Cause.** [The gateways' wipe](gateways-kept-shared-rows.md) covered only the table, its long values and its own rows of `pg_statistic`.

**Fix.** The table's rows of `pg_statistic_ext_data`, and the statistics of its indexes on expressions, are deleted with its rows and wiped too.
Once no snapshot has the rows, the purge rebuilds every index on a shared table, before it replaces the log.

`VACUUM` would leave values in an index's free space and upper pages. `REINDEX CONCURRENTLY` would hold up the next withdrawal while it waited for readers.

**Cost.** Only where the administrator has indexed a shared table. Each purge rebuilds the index, and the table's readers wait for that.
At first an index could [hold up the purge for good](index-held-up-the-purge.md).

**Test.** `test_indexes_and_extended_statistics_are_wiped` in tests/cluster/test_purged_shares.py.
