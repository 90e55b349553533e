# A restore that `recover` had given up was repeated, and gave no grant without a word

**Found by** a model testing the operator's tools.

**How it showed.** The tables were back, but `user list` showed no grants.

**Cause.** The users outlive a recovery, less their grants on lost tables. A restore leaves the cluster's users as they are, but warned only of namesakes.

**Fix.** It warns of every user and group that it doesn't add. Giving the grants could undo a later `revoke`.

**Cost.** None.

**Test.** `tests/cluster/test_nodes_from_a_snapshot.py`: `test_a_restore_that_was_lost_says_who_gets_no_grant`
