# A dropped table with another type of id kept withdrawals out of shared cohorts

**Found by** a model trying to break the fixes of rights.

**How it showed.** `withdraw` exited 0, and the row stayed. 0.3.0 had deleted it.

**Cause.** The fix for two entities of one name gave the column to one of them, and counted dropped tables too.

**Fix.** A dropped table's ids are still deleted, but it takes no column from a table that exists.

**Cost.** None.

**Test.** tests/cluster/test_dropped_namesake.py.
