# After TRUNCATE, a join still used the gateway's kept copy

**Found by** a model testing the clients.

**How it showed**: In one transaction that made a table, joined it, truncated it and joined it again, the second answer was the
first.

**Cause**: A transaction's own changes were told by its command id. PostgreSQL truncates a new table in place, and that doesn't
move it.

**Fix**: The table's size in pages is part of such a version. A truncated file is empty until the next write, which does move the
command id.

**What failed on the way**: Giving no version to a table that the transaction has written was right too, but read a cohort again
for each join, which `test_saved_cohorts.py` forbids.

**Cost**: None.

**Test**: `test_own_tables.py`.
