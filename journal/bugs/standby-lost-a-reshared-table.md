# A refreshed standby deletes a table that its source has shared again

**Found by** a model trying to break the fixes of backups.

**How it showed.** The restore said that the table was taken back, as in the source, which still had it. No later refresh brought it back.

**Cause.** [Our fix for standbys](standby-keeps-removed-users.md) knows a share by a token that is drawn anew each time. It was never released.

**Fix.** The later form takes its place.

**Cost.** None.

**Test.** tests/cluster/test_standby_shares.py.
