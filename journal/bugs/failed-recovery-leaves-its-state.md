# The state that a failed `recover` had stored outlived `purged`

**Found by** a model testing the operator's tools, by reading.

**How it showed.** With the disks as `recover` leaves them if it dies after storing its state, and the missing versions back, that file was never deleted. A state has the rows of shared tables.

**Cause.** Its tag is a million versions above clean-up's horizon, so it passed for the file of an open change.

**Fix.** A node deletes such a file, unless it is told to keep it, once an erasure is later than every version that the recovery had heard of.
A lower tag would have let clean-up take the state from a recovery that was going on.

**Cost.** None. [One case](failed-recovery-before-an-erasure.md) is left.

**Test.** `tests/cluster/test_nodes_from_a_snapshot.py`: `test_a_purge_reaches_the_state_of_a_recovery_that_failed`
