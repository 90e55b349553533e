# A rack that returned left a quarter of the slices with two copies in one rack

**Found by** a model testing nights under faults.

**How it showed.** One of three racks of twelve was drained and added again. The cluster was healthy and settled, with 64 of 256 files in only two racks.

**Cause.** Two racks sit best in pairs. The returning nodes were inserted one at a time and then swapped in pairs, which ended in a local minimum: three racks are apart only in one unbroken order.

**Fix.** If neighbours still clash after nodes have joined, the ring is also dealt afresh, and that is taken if it has under half the clashes.
A first version did so after any change. The loss of one node in 121 then moved a third of all copies, to mend two windows.

**Cost.** Such a return moves more shards. A ring that an earlier release left like this is mended when a node next joins it.

**Test.** `Racks.OneOfThreeThatReturnsGetsACopyOfEveryShard` and `Racks.ANodeThatGoesOrComesMovesFewShards`.
