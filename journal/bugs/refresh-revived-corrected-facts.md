# A standby's refresh brought back corrected facts for some seconds

**Found by** [the independent check of 0.5.0](../check-of-0.5.0.md), in 10 of a standby's 2,909 answers. No release had standbys.

**How it showed.** About 20 facts that a `--replace-by` had removed were counted again, and answers differed within one epoch, until the purge had passed their slices.
The backup had marks, the standby had purged and cleaned up some of its slices, and a withdrawal made the next refresh fetch those slices' old runs again.

**Cause.** A slice's list of runs inherited a run's bitmap of removed rows from the last list with the same marks. But a mark's keys come from the list's other runs.
A node warms each run that arrives, beside the slice's present ones, which had lost their keys to the purge. 0.4.x has the same code, where only a copy of an old run could lead there. That was not tried.

**Fix.** Under a mark with keys, the bitmap is worked out for each list, and is shared only if it is equal.

**Cost.** That work, at each change of a slice until its purge. It was not measured.

**Test.** `RemovedByKey`, in `removed_rows_test.cc`. A script that slowed a real standby's purge gave 413 facts for 399 before the fix, and 399 after it, once each. Two repeats timed out while slowing the purge. Four simpler ones missed the bug: the old runs must have left the disks while the marks still stand.
