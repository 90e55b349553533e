# A restore gave no grant on an earlier release's table that had been empty

**Found by** a model testing the operator's tools.

**How it showed.** An empty table of 0.3.0 was backed up, dropped, restored, loaded, granted and backed up. A restore of the first backup took it for dropped.

**Cause.** With no uid and no batch it is recognised by its id, which a restore changes.

**Fix.** After a drop by this release, a table of that name with no uid can only have been restored, and counts as the same.

**Cost.** None.

**Test.** `tests/cluster/test_restore_namesakes.py`: `test_an_earlier_releases_empty_table_keeps_its_grants`
