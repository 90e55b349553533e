# `recover` failed if a controller committed a layout meanwhile

**Found by** a model running the tests of recovery.

**How it showed.** One run in three failed with "the cluster has committed meanwhile". Nothing was changed.

**Cause.** By reading: after nodes are put back from snapshots, the witnesses still have a quorum, so a running controller goes on committing.

**Fix.** `recover` plans again, and goes on if every witness answers and it would keep and lose the same facts.

**Cost.** None.

**Test.** `test_recover_passes_over_a_state_that_a_controller_stored_again`, in tests/cluster/test_nodes_from_a_snapshot.py, which meets the race only now and then.
