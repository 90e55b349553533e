# A transaction with an imported snapshot read another epoch than its exporter

**Found by** a model testing the clients.

**How it showed**: After `SET TRANSACTION SNAPSHOT`, a worker counted 6,000 facts beside its leader's 3,000.

**Cause**: PostgreSQL's exported snapshot carries no epoch, and the importer pinned the newest.

**Fix**: Such a transaction's reads of the cluster are refused with 0A000, unless it names a release. The manual never offered the
form. Own tables are read as before, as `pg_dump -j` needs.

**Cost**: Parallel readers must use a release or `shellcube export`.

**Test**: `test_one_epoch.py`.
