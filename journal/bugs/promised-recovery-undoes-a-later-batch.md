# A recovery whose voters all died undoes a later batch

**Found by** a model testing the fixes of recovery.

**How it showed.** An acknowledged batch was lost, in 3 runs of 3, with no disk lost:

1. Start 18 nodes with one disk each, stop the controllers, and create a table.
2. Stop five of the seven witnesses. The latest state must have a copy on one of them, and one on a node that runs.
3. Run `recover --accept-loss`. Once seven nodes have a file `run/NODE.promises`, kill the command and those seven. Delaying one remaining witness's fsync of `run/` widens that moment.
4. Start the five witnesses. `recover` says that there is nothing to recover.
5. Load a batch. It is acknowledged, and can be read.
6. Start the seven. They finish the recovery: the epoch leaps by a million, the batch is gone, and `status` says Healthy.

**Cause.** `Promises::Vote` refused on a node with no seat in a jury, so the six other running nodes kept no trace of the proposal. They vouched for the five returning witnesses, which are a write quorum. A commit is stopped only if a node that has promised answers it.

**Fix.** Every node that answers now promises, so a writer's announcement meets the proposal, and nothing is acknowledged.

That was the whole plan, and it is not enough. Of nine nodes, the four that answer can all die, and the five old witnesses need nobody else to start. So before the nodes finish a recovery by themselves, they ask
the old witnesses too. If those have published a version that the plan didn't know, and nobody has the new root, the recovery stays open. `status` says so, and a second `recover` goes on from the later version.
Dropping the promise instead would be unsafe: a node that is down may have the root.

That left a case, which lost a batch at the first try: one node has the new root, *every* node that heard the proposal is down, and the witnesses that were given up are started.
No node that runs knows of the recovery. But every commit needs the catalog. So if fewer than three old witnesses answer, the root goes there first, by a write that fails if anything has committed since the plan.
Either the batch comes first, and no node ever gets the root, or the root does, and the load waits for the new witnesses.

| Also considered | Why not |
|---|---|
| After a whole stop, the witnesses wait for all but two nodes | It needs no catalog, but three dead nodes of 400 would keep the rest from starting |
| Call a later commit of the old history a fork | Only clocks tell it from a commit that the operator gave up |

**Open in 0.4.1.** A catalog that then loses its data forgets the root. If all those nodes are still down, no byte that can be read differs from a cluster that was never recovered, so a load is acknowledged.
When they return, their root outranks it, just as it must outrank the commits that the operator gave up.

**Fix.** The promises are gone. A recovery [supersedes only what it has heard of](../recover-chooses-nothing.md), so any other commit is a fork, whenever it was made, and the operator chooses.

**Test.** `test_a_catalog_that_forgets_that_root_undoes_no_batch_unasked`, in tests/cluster/test_rival_histories.py.
