# Repeating the loads after a restore brought back a retracted batch

**Found by** a model testing the operator's tools.

**How it showed.** The batch was loaded and retracted after the restored epoch, and loading it again succeeded.

**Cause.** Only batches that the backup had were marked.

**Fix.** The others go into the table's log as retracted, with no facts.

**Cost.** None.

**Test.** `tests/cluster/test_restore_identity.py`: `test_a_batch_that_came_and_went_since_stays_retracted`.
