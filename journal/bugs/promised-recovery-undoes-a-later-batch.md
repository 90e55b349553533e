# A recovery whose voters all died undoes a later batch

**Found by** a model testing the fixes of recovery.

**How it showed.** An acknowledged batch was lost, in 3 runs of 3, with no disk lost:

1. Start 18 nodes with one disk each, stop the controllers, and create a table.
2. Stop five of the seven witnesses. The latest state must have a copy on one of them, and one on a node that runs.
3. Run `recover --accept-loss`. Once seven nodes have a file `run/NODE.promises`, kill the command and those seven. Delaying one remaining witness's fsync of `run/` widens that moment.
4. Start the five witnesses. `recover` says that there is nothing to recover.
5. Load a batch. It is acknowledged, and can be read.
6. Start the seven. They finish the recovery: the epoch leaps by a million, the batch is gone, and `status` says Healthy.

**Cause.** `Promises::Vote` refuses on a node with no seat in a jury, so the six other running nodes keep no trace of the proposal. They vouch for the five returning witnesses, which are a write quorum. A commit is stopped only if a node that has promised answers it.

**Open.** No fix has been tried. It takes an interrupted recovery that under three of the old witnesses answered. Nodes outside the juries could record the proposal too, and stop commits until it is settled.

**Test.** tests/cluster/test_promised_recovery.py, expected to fail.
