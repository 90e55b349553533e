# A new cluster showed analysts those who had withdrawn since its backup

**Found by** a model comparing the manual with its promises.

**How it showed.** `restore` printed a warning, and the backup's users could read at once, with any right that had since been revoked.

**Cause.** Nothing in the folder can tell of later commands.

**Fix.** A restore that takes the backup's users, in a cluster that lacks the whole later history, shuts analysts out until `user confirm`, as `recover` does. A cluster that keeps its own rights has no grant on the tables anyway. Nor has anybody on a dropped table that comes back.

**Cost.** A standby's refresh needs one more command.

**Test.** `test_a_new_cluster_opens_a_backup_to_analysts_only_when_told` in tests/cluster/test_removals_told.py.
