# A late write of a process's pins stopped clean-up and the purge until the next commit

**Found by** the simulator, in 4 of its first 3,400 seeds.

**How it showed.** After a slow link or a partition had healed, `purged` stayed false for as long as the cluster was idle, so withdrawn facts stayed on the disks.

**Cause.** A write to the catalog timed out and was sent again. Its first copy arrived after a later write, and put an old list of pinned versions back. The process writes only when its list changes, so nothing corrected that.

**Fix.** Every ten seconds a process reads its record, and writes it again if it differs. A guard on the write would stop the late copy, but not a catalog that goes back. A stale record is safe meanwhile, since it only makes clean-up keep more, or wait.

**Cost.** One read of the catalog every ten seconds, for each process that has pinned a version.

**Test.** The simulator requires the purge to end. `experiments/simulator/stale-pins-stop-the-purge.patch` brings the bug back.
