# A restore took facts from a release, after a column was dropped

**Found by** a model reading the code for [dropped columns](../changing-columns.md).

**How it showed.** A release kept a batch that had been replaced. After a backup, `retract --where` removed some later facts, and its column was dropped.
Once that backup had been restored and purged, the release lacked 1,966 of its 6,000 facts. No release of Shellcube had this.

**Cause.** A restore repeats a condition for every batch. If its column had been dropped, the mark kept no row, on the reasoning that a release with such facts would have stopped the drop.
But the first mark had passed over rows that were marked already, and those were the release's.

**Fix.** A retraction's record says how many batches it spared. Repeated on a dropped column, it leaves out those that releases have.
A release can then still need the column, if the drop was made in a table that had been restored from before that release. Such a restore is refused.

**Cost.** If a release has facts that `--replace-by` corrected after the backup, they come back even where they meet such a condition. Repeating that load removes them.

**Test.** `test_a_restore_leaves_a_release_the_facts_that_a_later_condition_spared` and `test_a_restore_drops_no_column_that_a_release_needs` in tests/cluster/test_changing_columns.py.
