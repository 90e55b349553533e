# An extract through a function was refused past 5 million rows

**Found by** a model testing the clients.

**How it showed**: `CREATE TABLE AS` over a PL/pgSQL function failed with a hint to use `CREATE TABLE AS`.

**Cause**: Only the innermost statement was asked whether it was an extract.

**Fix**: A statement that an extract calls is one too. So are `MERGE` and a statement with a `WITH` that writes.

**Cost**: None.

**Test**: `test_row_limits.py`.
