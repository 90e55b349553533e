# `purged` while a slow write held the withdrawn

**Found by** a model testing the operator's tools.

**How it showed.** One fsync took 40 s, and the load went round that node. An id of the load was withdrawn, and `purged` came in 10 s, with the id in a `.partial` file. The file then got its name, and stayed.

**Cause.** An order to clean saw only the files that had their names. Nothing that arrived afterwards lowered the disk's purged version, so the next order could be ten minutes away.

**Fix.** Every write, copy and move passes the disk's `PurgeProof`. A file is suspect if the last order didn't keep it, and its change had ended by the purge's first order.
One that is under way holds up the purge. One that arrives late is refused. A refill has no change, and a state may be mending a catalog that has gone back, so those are taken, and the disk is not purged until the next order.

**Options that lost.** Waiting for every write, or going by the latest order's horizon, would let a slow disk under steady loads put off a purge for ever.
For the same reason the controller now takes the disks' word, even if an order has spared a later change's file.

**Cost.** A purge waits for a slow write. A node keeps the last order's list of files, at about 20 bytes each. Late refills and states were [mended afterwards](copy-arrived-after-the-purge.md).

**Test.** `PurgeTest` in tests/unit/store/store_test.cc.
