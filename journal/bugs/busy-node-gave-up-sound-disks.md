# A busy node gave up its sound disks as hung

**Found by** a model loading [4.3 billion facts on three nodes](../year-of-nights.md#large-tables).

**How it showed.** With 63,000 files on each disk and a load average of 250, all three nodes took their disks out of use, and a statement failed with 08006.

**Cause.** A disk was hung if a whole round of checking, or a whole read or write, took a minute. That counted the time spent waiting for a core, and grew with the number of files.
The check also held the folder's lock throughout, at a low priority, so every read and write waited for it and grew as old. And one sync that took a minute took away files that could still be read.

**Fix.** `store::Watchdog` counts only the time for which one thread sleeps and gets no further. Each answer from the disk and each page fault starts the minute again. A thread that waits for the lock
answers to nobody, since its holder does. The check lists the folder with no lock, and takes it only if it finds a difference. While only a write hangs, the disk takes no files and is still read.
The first check is watched too, so a node starts beside a hung disk.

**What was rejected.** A thread's CPU time as the sign of progress: a network file system's client retries in its caller's thread, so a real hang would never be found. A longer limit would only move the bug.

**Cost.** A disk that answers each call within a minute stays in use, however slow. The controller's [verdict](../../docs/internals/controller.md#slow-nodes) keeps new files from it.
The files of a disk whose syncs hang still count as copies, so they aren't copied elsewhere. `status` names the disk.

**What stays.** A page that is evicted just before its use can hold a scanning thread on a hung disk, since a fault in a mapping can't be left. The statement doesn't wait for that thread: other holders are asked, and it can be cancelled.

**Test.** `ALongCheckNeitherCondemnsItsDiskNorHoldsUpOthersWork` and `ADiskIsStillReadWhileOnlyAWriteHangs`, and three cases of tests/cluster/test_hung_disks.py: `answer_while_every_check_takes_minutes`,
`answer_while_every_sync_takes_minutes` and `start_beside_it`. The run of 4.3 billion facts was not repeated.
