# A gateway's crash left shared rows that no purge reached

**Found by** a model checking its record of clients' requests.

**How it showed.** It crashed while it filled a large shared table. After a withdrawal, `purged` was true and the id was in a file of no table.

**Cause.** PostgreSQL keeps the files of a transaction that a crash ended, and the purge visited only tables.

**Fix.** The purge empties each file that no table has, both before and after a moment at which every earlier writer has ended. Going by the file's age was rejected, since a clock's jump would empty a live table.

**Cost.** While such a file exists, or a transaction is filling a new table, a purge waits for open transactions that have written.

**Test.** tests/cluster/test_gateway_remains.py.
