# A refreshed standby keeps policies that its source no longer has

**Found by** a model trying to break the fixes of backups.

**How it showed.** With the same grant, an analyst counted 2 facts on the source and none on the standby.

**Cause.** [Our fix for standbys](standby-keeps-removed-users.md) copies a group's policy to a user who joins or leaves it in the other history, and never replaced the copy. It was never released.

**Fix.** A refresh takes [the backup's rights whole](../whole-rights.md).

**What failed.** In 0.3.1 a group's new policy replaced the copy of its old one. A policy still outlasted the source's `policy remove`. Worse, a user's own policy was stored
as one with an equal copy of a group's, so replacing either dropped both, and the standby showed rows that the source hid.

**Cost.** A standby can't keep edits of its own and follow its source too.

**Test.** tests/cluster/test_standby_policies.py.
