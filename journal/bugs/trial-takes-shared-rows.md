# A trial's withdrawal deleted real participants from restored cohorts

**Found by** a model testing the operator's tools.

**How it showed.** A new cluster's smoke test withdrew id 2 and dropped its table. After a restore the facts had participant 2, but no shared table did.

**Cause.** The restore ignored the trial's record for the facts, but shared tables lose the ids of every dropped table.

**Fix.** The restore gives such a record's entity a name that no column has. Deleting the record would let its own backup bring the
withdrawn back.

**Cost.** None.

**Test.** `tests/cluster/test_restore_namesakes.py`: `test_a_trial_takes_nobody_from_a_shared_cohort`
