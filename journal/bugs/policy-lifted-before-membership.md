# `group leave` lifted the group's policy before it ended the membership

**Found by** a model testing rights.

**How it showed.** While the command ran, the leaver got dozens of answers with rows that she could see neither before nor after.

**Cause.** A gateway changed policies, grants and memberships in separate transactions. Their order was safe for grants, but memberships came last.

**Fix.** `Mirror::ShowUsers` changes roles, memberships, grants, policies and what is shared in one transaction, which also updates the foreign
server's row. The order had been chosen because a backend can see a commit before its invalidations, and so pair a cached right with a new one.
`UnderOneState` closes that: it reads who last wrote that row, past every cache, before and after a check, and checks again if the two differ.
If the writer still holds its transaction's lock, its invalidations may be unsent, and the backend drops all its caches.

A lock that every check shares would have done too. Then one stalled backend would hold up all the others.

**Cost.** Two reads of a one-row catalog for each check. A right that can't be taken fails the whole change, which `status` shows as `users and groups`.

**Test.** `test_a_groups_policy_lasts_as_long_as_the_membership` in `tests/cluster/test_lost_rights.py`.
