# A failed `recover`'s state can outlive the purge of an erasure that it meant to give up

**Found by** a model mending [the same for later erasures](failed-recovery-leaves-its-state.md).

**How it showed.** `recover` heard of a withdrawal's version but could not read it, stored an earlier state, and died. The missing disks came back,
and `purged` became true while that file, with the rows of shared tables, stayed. The next erasure deletes it.

**Cause.** An order to clean names only the last erasure, so a node can't tell this file from that of a recovery which is going on.

**Open.** The order should also name its version. Deleting on less evidence could take the only state of a recovery that succeeds.

**Test.** `tests/cluster/test_nodes_from_a_snapshot.py`: `test_a_purge_reaches_the_state_of_a_recovery_that_failed`, expected to fail with `was_heard_of`.
