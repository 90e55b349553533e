# A restore brought back a batch that had been loaded again and then retracted

**Found by** a model testing the operator's tools.

**How it showed.** After going back to Monday's backup, Tuesday's load was repeated, and later retracted. Restoring Tuesday's backup had its facts.

**Cause.** A retraction had to be of the same commit.

**Fix.** In the same table, the same name and files are enough, if the retracted commit is the later, or the record is of the
table's own later backup.

**What failed on the way.** Without those conditions, an old retraction took the batch from a standby that had loaded it since.

**Cost.** None.

**Test.** `tests/cluster/test_restore_namesakes.py`: `test_a_batch_that_was_loaded_again_and_retracted_stays_gone`
