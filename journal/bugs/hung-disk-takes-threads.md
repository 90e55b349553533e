# A hung disk kept the threads of writes, spills and builds for good

**Found by** a model testing the core.

**How it showed.** In four ways. Eight stuck reads kept the node from listing its files, so nothing was repaired and `under_replicated` was 0. Loads in a hang's first minute took all 24 write threads, and their batches took over three minutes to regain three copies. A spill took the one staging thread, and stalled every later load. A withdrawal hung with its table's lock, if the node had the file on another disk too.

**Cause.** Only builds could leave a hung disk behind, by a special case that waited until no disk listed the file. The pools' threads blocked in the kernel, and giving up the disk released none.

**Fix.** Verifying, reading, writing, spilling and cleaning run on a thread of their own, tied to their disk (`store::Tether`). Giving up the disk releases the callers, which try another. The builds' special case is gone, and lists have threads of their own. Scans still keep their threads, and other replicas answer for them.

**What failed.** My first copy of the spilling case passed without the fix: it hung both disks under a table's first large load. The case of
the write threads only got slower without the fix, so a unit test shows it too. I dropped both cases, and a reviewing model had me put them back.

**Cost.** A thread is started for each such operation. The store's test of power losses, which makes thousands of tiny ones, took 95 s at a load of 140.

**Test.** tests/cluster/test_hung_disks.py, and `DiskKeeperTest.WritersAndCleanersGoOnOnceAHungDiskIsGivenUp`.
