# A disk that was out of use counted as purged

**Found by** a model testing recovery.

**How it showed.** `purged` stayed true though a disk could not be examined. It may be an old copy that came back read-only.

**Cause.** The check of each disk passed over those with a failure.

**Fix.** Such a disk makes `purged` false, and `status` names it.

**Cost.** That holds too for a disk that failed after its purge, since nothing shows that it is still the same one.

**Test.** `test_a_disk_that_is_out_of_use_is_not_purged` in tests/cluster/test_purged_means_gone.py.
