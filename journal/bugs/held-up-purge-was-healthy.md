# A purge could be held up for good in a healthy cluster

**Found by** a model comparing the manual with its promises.

**How it showed.** With a forgotten transaction, a replication slot or no room for a slice, `status --check` passed. Only the controller's log told of the last.

**Cause.** A purge counted as upkeep, however long it waited.

**Fix.** The controller gathers the reasons: an earlier epoch's pin, a gateway's obstacle, a table's failed round, and a shared table's marked rows. One that lasts 20 seconds is a problem.

**Cost.** A long statement, export or load that spans a removal makes the cluster unhealthy until it ends.

**What is left.** The waits themselves stay. Ending them would break a transaction's epoch.

**Test.** `test_a_purge_that_is_held_up_is_not_healthy` in tests/cluster/test_purged_means_gone.py.
