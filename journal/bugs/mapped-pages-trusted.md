# A page that changed after it was verified could reach an answer

**Found by** reading the journal's own limits ([rereads](../rereads.md)).

**How it showed.** With a run's bytes changed in the page cache, and no change in its time, `sum` was wrong with no error. A device that gives an evicted
page back wrong does the same, and so does a write to a file that has no lease. Either could also crash a scan.

**Cause.** A section was verified at its first use, and then read from the mapping. The kernel's counts of evictions and faults told when to verify it
again, but they lag, and no second look at a mapping can tell what a first one saw. Directories and spilled rows were also checked and then read again.

**Fix.** Sections, cuboids, directories and spilled rows are copied, and the copy is verified and read. Views own their copies. Copies that are used
again are kept in up to a quarter of the node's memory, and are dropped before any statement is stopped. The guard that watched the kernel's counts is gone.

**Cost.** None that showed while the copies are kept: two scans of 4 million facts took 7.5 and 2.3 ms of the nodes' CPU, before and after. Past that room,
or on a machine that can't cache its files, each scan copies and hashes its columns whole, even fragments that it skips. On nodes of 96 MiB that [cost about three quarters of the throughput](../cost-of-the-fixes.md#small-nodes).

**Test.** `tests/cluster/test_lying_disks.py`, `BytesThatChangeAfterTheirFirstUseAreNotRead` for runs and for cubes, and `tests/unit/base/checked_copy_test.cc`.
