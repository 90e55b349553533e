# A restore that `recover` had given up was repeated, and gave no grant

**Found by** a model testing the operator's tools.

**How it showed.** The tables were back, but `user list` showed no grants.

**Cause.** The users outlive a recovery, less their grants on lost tables. A restore leaves the cluster's users as they are.

**Fix.** The recovery notes those grants by name. The next restore gives the same user or group what both the note and the backup allow, so a later `revoke` holds.

**What failed on the way.** The first change only warned.

**Cost.** A new field in the state.

**Since.** That fix has given way to [rights that are taken whole](../whole-rights.md).

**Test.** `tests/cluster/test_nodes_from_a_snapshot.py`: `test_a_restore_that_was_lost_undoes_no_revocation_unasked`.
