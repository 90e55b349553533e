# An interrupted `recover` later undid acknowledged batches

**Found by** a model testing the operator's tools.

**How it showed.** `recover --accept-loss` died with the one node that had its order. The missing witnesses returned, and two batches were acknowledged. When that node started, the cluster leapt back to the old facts, and said that it was healthy.

**Cause.** The root went out in one step, and one copy of it outranks a million versions. A command that was paused after its last check did the same. A late order could also make a restarted node count as caught up.

**Fix.** [The nodes promise first](../../docs/internals/epochs.md#a-recovery), and finish or drop the recovery by themselves. An order is void after its node restarts. A node that has promised obeys no clean-up of the old history,
which could have deleted the recovery's state. A node that knew of a fork and missed the order now takes the new root from an announcement.

**What failed.** These were reasoned about and not built. Calling the root a fork loses nothing, but lets one node stop a healthy cluster. Ranking it below a later version needs every gateway to unlearn it.
Dropping a promise on hearing of a later version is unsafe, since a returning witness may bring one from before the plan while the root is on a silent node.
The first build forgot a promise half a second after taking the root. An existing test put the disks back within that time, and the recovery ran again.

**Cost.** One more sync on each witness for a recovery, a new file, and three new requests. After an interruption, changes wait for five seconds, or until enough voters answer, or for a second `recover`.
A machine that loses `run/` forgets its promise. That matters only if it was one of a bare quorum, and the only node with the root is down too.

**Test.** tests/cluster/test_interrupted_recovery.py, and tests/unit/cluster/recovery_test.cc. The promises have since [been replaced](../recover-chooses-nothing.md). No Spin model covers it.
