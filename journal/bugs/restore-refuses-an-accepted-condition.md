# A restore refused a condition that the cluster had accepted

**Found by** a model testing the operator's tools.

**How it showed.** A list of 6,000 labels was retracted, and then the same list grown to 12,000. The backup from before them could not be restored, since that condition picked over 10,000 scattered values.

**Cause.** Purged labels didn't count when the command ran, and the backup's dictionary still had them.

**Fix.** Only the command has the limit.

**Cost.** A restore's marks can make the state larger than a command's can, until their purge.

**Test.** `test_a_condition_that_was_accepted_can_be_repeated` in tests/cluster/test_restore_removals.py.
