# A restore repeated `IS NULL` on a column that the backup lacked, and emptied the table

**Found by** a model testing commands that are repeated.

**How it showed.** A new column was filled in for 998 of 1,000 facts by `--replace-by`, and the other two were retracted by `IS NULL`. The earlier epoch was restored with no facts.

**Cause.** The condition was tested on facts that a correction had replaced before it ran, and an unknown name counted as a column of NULLs.

**Fix.** A condition stores its levels. One counts as NULL only for batches from before it was added, and any other miss is an error. If [corrected facts](restore-revives-corrected-facts.md) are brought back, a later condition spares those whose keys the correction's rows have.
A correction that follows a new column may only fill that in, so the restore asks which is wanted.

**Cost.** If no backup has the correction's rows, the condition tests the old facts as they were. It is refused if that needs a newer column.

**Test.** In tests/cluster/test_restore_removals.py: `test_a_condition_spares_the_facts_that_had_been_corrected` and `test_a_condition_whose_level_is_gone_refuses_the_restore`.
