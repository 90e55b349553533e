# After `group leave`, a view of the leaver's own still reads a colleague's public view

**Found by** a model trying to break the fixes of rights.

**How it showed.** The group's `USAGE` on a schema was the only gate. She then read all 3,000 facts, where the group's policy had
shown 750.

**Cause.** `CheckSchema` checks only schemas in which the session has looked up a name, and a stored definition holds OIDs.

**Open.** Not tried yet. Checking always would be stricter than PostgreSQL for views whose owner has changed.

**Cost.** None.

**Test.** tests/cluster/test_leavers_view.py, expected to fail.
