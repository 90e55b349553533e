# A leftover record on a second disk made the cluster serve an older epoch

**Found by** a model testing the core.

**How it showed.** A node's first disk had once been away for three seconds. Long after, three first disks were mounted late, and the cluster answered without a batch that a
client had read. No disk had lost a byte.

**Cause.** The record went to the first working disk, and a copy on another was never refreshed. With the first disk away, that copy passed for the node's word. Unread
disks also counted as empty ones, which use up the two allowed faults without being faults.

**Fix.** The record goes to every disk in use, each on its own thread, so that one that hangs holds up nothing for more than a second. Before a root is acknowledged, the
disks that took it are listed in a roster in `run/`. A node votes only with a record from a disk of the roster, or with every disk read. If the roster's disks are all empty
it counts as empty, whatever the others hold. An unread witness counts as silent.

**What failed on the way.** On paper: denying a vote to any node with a dead disk would have stopped a five-node cluster after each whole stop, for one disk in sixty. And writing every
disk is not enough by itself, since a disk that was away holds a leftover. The roster answers both.

**Cost.** One sync for each disk and root, in parallel, where there was one for each node. After a *whole stop*, a witness none of whose listed disks can be read is waited for, where up to two
counted as empty. In a cluster of up to five nodes that stops queries until the disk is mended, or replaced by an empty one. With a read quorum running, as with any two nodes down, nothing changes.

**Test.** `test_a_record_that_a_disk_missed_is_not_taken_for_the_last`, `test_a_whole_stop_needs_no_disk_that_has_only_a_copy_of_the_record`, the Spin models `disks` and
`witnesses LATE_DISK`, and `WitnessSimulation.AVoteOnUnreadDisksLosesAVersion`, which finds the loss without the guard.
