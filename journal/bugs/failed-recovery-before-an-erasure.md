# A failed `recover`'s state can outlive the purge of an erasure that it meant to give up

**Found by** a model mending [the same for later erasures](failed-recovery-leaves-its-state.md).

**How it showed.** `recover` heard of a withdrawal's version but could not read it, stored an earlier state, and died. The missing disks came back,
and `purged` became true while that file, with the rows of shared tables, stayed. The next erasure deletes it.

**Cause.** An order to clean names only the last erasure, so a node can't tell this file from that of a recovery which is going on.

**Fix.** The order names its version, and the file goes once that is later than any that the recovery had heard of. Until then the disk doesn't count as purged, and
the controller commits an empty version.

**Cost.** A `recover` that is paused after its last check, while the cluster mends itself and cleans up, loses its state and must be run again.

**Test.** `tests/cluster/test_nodes_from_a_snapshot.py`: `test_a_purge_reaches_the_state_of_a_recovery_that_failed`.
