# `status` counted facts that had been removed

**Found by** a model comparing the manual with its promises.

**How it showed.** After a restore, or a removal on full disks, `facts` fell only with the purge.

**Cause.** One field held the count of marked rows, and by its absence said that the cubes were given up.

**Fix.** A second field keeps the count meanwhile. A restore counts its marked rows before it commits. Where nobody has counted, `facts` is `null`.

**Cost.** A restore reads the marked columns of the slices that lose facts.

**Test.** `test_status_counts_the_facts_of_a_restore_before_its_purge` in tests/cluster/test_removals_told.py, and `test_no_free_space_is_needed[long_withdrawal]` in tests/cluster/test_long_lists_of_withdrawn.py.
