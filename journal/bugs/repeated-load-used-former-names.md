# A repeated load filled other columns if its file used their former names

**Found by** a model testing files.

**How it showed.** The load exited 0 after a restore, with two values exchanged.

**Cause.** Only names that were given up after the batch were checked, and not those that another column took after it.

**Fix.** A former name counts as the name of its column until another is renamed to it. A column that is added under it after the restore passes, since no record says whether that repeats an `alter` from before the batch.

**Cost.** None.

**Test.** `test_a_repeated_load_fills_no_column_that_took_a_former_name` in tests/cluster/test_restore_removals.py.
