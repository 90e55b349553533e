# A restore of an earlier epoch lost later derived tables, and revived old grants

**Found by** a model testing the operator's tools. No earlier release had derived tables.

**How it showed.** After `restore --epoch N`, ordinary tables were the latest backup's, and derived ones epoch N's. Later ones were missing, a dropped one was back, one that had turned ordinary had its old rows, and a revoked colleague read another.

**Cause.** `TakeDerived` read the chosen manifest, where the rest of the users' things come from the latest.

**Fix.** It reads the latest. Such a table's source may be newer than the epoch, which needs [the fix for withdrawals](restore-left-the-withdrawn-in-derived-tables.md).

**Cost.** None.

**Tests.** The first three of `tests/cluster/test_restore_derived.py`.
