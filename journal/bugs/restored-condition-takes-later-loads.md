# A restore applied `retract --where` to batches that were loaded after it

**Found by** a model testing the operator's tools.

**How it showed.** A site's facts were retracted on a source and its standby, and sent again. Every refresh of the standby deleted the good ones.

**Cause.** The condition reached each batch with a lower epoch. Those numbers were of two histories, and a standby's run ahead.

**Fix.** A retraction records its range of batches and its levels, and a table's record has its log of batches. The condition reaches only those batches, and [no later commit of them](../forked-histories.md).

**What failed on the way.** Comparing times in place of epochs still takes facts from a batch that the source loaded before the standby's retraction, and that the standby never had.

**Cost.** The record of a dropped table grows by its log of batches. A table that 0.4.0 dropped left no log. Its conditions still go by epochs, but reach no batch that was loaded after the drop, or by a later release.

**Test.** In tests/cluster/test_restore_removals.py: `test_a_standbys_own_changes_take_nothing_that_came_later` and `test_a_condition_spares_a_batch_that_it_never_saw`. Also tests/cluster/test_forked_histories.py.
