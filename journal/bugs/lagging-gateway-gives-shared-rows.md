# A statement that waits for its gateway reads a withdrawn participant's shared rows

**Found by** a model trying to break the fixes of rights.

**How it showed.** After a pause, one statement gave ten people in a shared cohort and nine in the facts. The next was right.

**Cause.** It waits for the new rights after PostgreSQL has taken its snapshot, which doesn't see the deletion.

**Open.** Not tried yet.

**Cost.** None.

**Test.** tests/cluster/test_lagging_shares.py, expected to fail.
