# A batch was acknowledged on nodes that had been drained

**Found by** a model testing nights under faults.

**How it showed.** A first load waited for its second part while three of nine nodes were drained. `node drain` exited 0, the batch was
acknowledged, and erasing the drained nodes then lost 4 to 8 of 64 slices.

**Cause.** A change writes to the homes that it planned with. The commit asked only whether three members had each file, and a drained node is
still a member. Restores, analysts' tables and every other change shared that check. A drained node could also be a substitute for the
state's file, and the mover recorded copies to a node that had been drained since its round began.

**Fix.** A draining node that is neither in the ring nor a witness is out of service, which is also what `node drain` waits for. Each try at a commit
counts only holders in service in the version that it is about to commit, and copies files off the others. The commit is conditional on its
parent, so a drain either sees the new files or came first.

Two other ways were rejected. A drain that waits for open changes would hang on a part that never comes. Barring every draining node would
leave no three nodes for the state when a node dies during a small cluster's drain, so that not even `node add` could commit.

**Cost.** A change that a drain overtakes copies the affected files before it commits. With fewer than three working nodes in service, drained
nodes no longer let a change through.

**Test.** `tests/cluster/test_drain_beside_changes.py`, `LeaversTest` in `tests/unit/node/change_test.cc`, and
`Repair.ACopyToANodeThatWasDrainedMeanwhileIsNotRecorded`.
