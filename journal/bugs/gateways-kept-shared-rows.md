# `purged` was true while gateways' files held a withdrawn participant's shared rows

**Found by** a model testing rights.

**How it showed.** After the purge, a search of every member's files found a shared label in six of the gateway's, among them the table's own and the audit log.
A member could also read a withdrawn id in `pg_stats`.

**Cause.** A `DELETE` leaves the bytes in the table and in PostgreSQL's log of changes, and the table's statistics quote them. The gateway's own
statements, which carry the rows as text, were audited.

**Fix.** The statistics are deleted with the rows. Before the purge, each gateway zeroes the dead rows and the free space of its shared tables and of
`pg_statistic`, moves the log on to new files, and takes a checkpoint. Those files are no longer recycled. The statements that fill shared tables stay out of both logs.

`VACUUM` would leave the bytes in free space. `VACUUM FULL` and `TRUNCATE` need a moment with no reader, which a popular cohort may never have.

**Cost.** A checkpoint on each gateway for each purge. A transaction that began before the deletion delays the purge even if it has read no facts, and `status` names it.
Audit logs written by 0.3.0 keep the rows.

**Test.** tests/cluster/test_purged_shares.py, and `test_a_withdrawal_reaches_the_statistics` in test_lagging_shares.py.
