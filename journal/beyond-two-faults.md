# Losses that no fix can reach

The promise is that a batch survives the loss of any two nodes, and that stopping or cutting off any number costs only time. Four known ways to lose a batch or serve an older epoch were examined again.
For each, there are two runs that no process can tell apart, and in one of them the promise demands what goes wrong in the other. Nothing was built.

| Case | Why it is outside the promise | The run that looks the same |
|---|---|---|
| Three witnesses have old disks, and nothing that answers remembers the batch | Three nodes have lost data | A batch is synced on A to E of seven. A, B and C go back, and D and E are silent. Every byte that is read is as if the batch had never come and D and E had died, and there the cluster must answer |
| After `recover --accept-loss`, a gateway that is cut off with three old witnesses serves the old epoch | The operator has declared those nodes stopped, and they are not | The other four are merely down, and nobody has recovered. There queries on the prior epoch must continue |
| `recover --accept-loss` and `node remove --lost-witnesses` lose acknowledged changes | They are needed only past two faults, and without them the cluster waits | The silent nodes have nothing later. Whatever only they hold can't be read, so the choice is between waiting and going on, and the operator makes it |
| All three copies of a shard or of the state are destroyed before repair | That is three nodes. With under three racks, one rack may be two | No byte of it is left. A fourth copy would only move the limit. Statements that need it fail, and are never partial |

## What would narrow them

| Option | Verdict |
|---|---|
| Hear every witness after a whole stop | One dead machine would then stop the cluster, which breaks the promise for one fault to cover a third |
| Leases on reads, which `recover` waits out | Queries would stop with three witnesses down, and a paused machine's clock would still defeat it |
| A gateway syncs the last epoch that it served | It helps only if that gateway answers and was not put back with the nodes. A running gateway, the catalog and the other nodes are heard already |

What could be mended nearby was: [an interrupted recovery](bugs/interrupted-recover-undoes-batches.md), [one that took the wrong state](bugs/recover-takes-an-uncommitted-state.md),
and [one that gave up a node that nobody had named](bugs/drop-forgets-the-withdrawn.md).
