# A join missed a partition that another session was refreshing

**Found by** a model testing the clients.

**How it showed**: The join waited for the other's `TRUNCATE` and `INSERT` to commit, and then gave none of that partition's rows.

**Cause**: The cohort's query is planned while the statement runs, so its partitions were locked after the snapshot was taken.
`TRUNCATE` shows in older snapshots.

**Fix**: The statement's own plan lists every partition and child of a supplied table, so PostgreSQL locks them first, for a kept
plan too.

**Cost**: Partitions that pruning would skip are locked as well.

**Test**: `test_own_tables.py`.
