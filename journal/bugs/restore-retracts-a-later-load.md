# A restore retracted a batch that was loaded after the retraction

**Found by** a model reviewing the tests, one of which had reversed its expectation.

**How it showed.** A cluster retracted a batch. Its standby, which never knew of that, loaded the same files later. Failing back lost that acknowledged batch.

**Cause.** Since [an earlier fix](restore-goes-by-commit-times.md), a retraction reached every commit with the same name and files.

**Fix.** It reaches those with a lower [stamp](../forked-histories.md) than its own. 0.3.1 had compared the times of the two commits, where it is the time of the retraction that counts.

**Cost.** Two clusters that know nothing of each other's change are ordered by their clocks.

**Test.** `test_a_batch_that_was_loaded_after_its_retraction_is_restored` in tests/cluster/test_restore_namesakes.py, which tries both orders.
