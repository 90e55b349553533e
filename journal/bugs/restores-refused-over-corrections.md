# Restores kept being refused over corrections

**Found by** a model testing restores.

**How it showed.** A correction that no backup had was undone, and every later restore asked again. A correction of one batch also barred an epoch if another batch had been loaded anew since.

**Cause.** The choice wasn't recorded. And keys can be compared only within one commit of a batch, which was asked of every batch in the correction's range.

**Fix.** A batch that was loaded anew needs no comparison if the later backup has all its facts.

A restored table lists the corrections that were undone, and its record keeps that list. A later restore follows it only where no backup could repeat the correction, and says so.

**What failed.** Emptying the undone correction's range in the cluster's record made a plain restore bring corrected facts back without a word. tests/forked_histories.py caught it.

**Cost.** That count reads the later backup once more. If the batch has lost any fact, the restore still asks.

**Test.** `test_a_correction_that_was_undone_bars_no_later_restore` and `test_a_correction_that_spared_a_repeated_load_can_be_repeated` in tests/cluster/test_restore_removals.py.
