# A statement can raise an error for a value that PostgreSQL would never compute

**Found by** a model reading the journal and the manual.

**How it showed.** A cursor with `LIMIT 1` fails for a division by zero in a later group.

**Cause.** The nodes compute every group. Running PostgreSQL's own plan instead hides that, but not in cursors or past a million
facts: see [false-errors](../false-errors.md).

**Open.** Not tried yet.

**Cost.** None.

**Test.** tests/cluster/test_finished_by_postgres.py, expected to fail.
