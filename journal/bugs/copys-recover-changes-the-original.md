# A copy's `recover` changes the original

**Found by** a model testing the fixes of recovery.

**How it showed.** A copy of a cluster's folder kept the catalog's addresses. While three of the original's seven witnesses were down, `recover --accept-loss` in the copy made the original's epoch leap by a million.

**Cause.** Only `Cluster::Latest` called `CheckNoTwin`, and a takeover doesn't use it.

**Fix.** `PlanTakeover` checks the state that it would go on from. That covers `node remove --lost-witnesses` too.

**Test.** `test_a_copy_that_keeps_the_catalogs_addresses_recovers_nothing`, in tests/cluster/test_copied_cluster.py.
