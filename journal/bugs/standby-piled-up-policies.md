# A refreshed standby keeps policies that its source no longer has

**Found by** a model trying to break the fixes of backups.

**How it showed.** With the same grant, an analyst counted 2 facts on the source and none on the standby.

**Cause.** [Our fix for standbys](standby-keeps-removed-users.md) copies a group's policy to a user who joins or leaves it in the other history, and never replaced the copy. It was never released.

**Fix.** A group's new policy replaces the copy of its old one. Somebody who leaves keeps the group's policies only if they still have a grant.

**Open.** A policy outlasts the source's `policy remove`, and a copy a later `group leave`. The standby may have edits of its own, so it takes only those that leave somebody less.

**What failed.** Replacing the copy by its name would have taken away one that a second group still needs. That case has no test.

**Cost.** None.

**Test.** tests/cluster/test_standby_policies.py. Its `lifted` case is expected to fail.
