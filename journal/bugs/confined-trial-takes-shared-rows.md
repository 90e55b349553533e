# A trial's `withdraw --only` deleted a real participant from restored cohorts

**Found by** a model mending [the same for a plain withdrawal](trial-takes-shared-rows.md).

**How it showed.** A smoke test withdrew id 2 with `--only` and dropped its table. After a restore of another cluster's backup, no
shared table had participant 2, whether the trial came before or after the backup.

**Cause.** `--only` reaches shared tables, and leaves the id in other fact tables, so nothing showed that this one was somebody else.
A withdrawal made with 0.3.0 was alike.

**Fix.** A restore lists its tables in the record of each dropped table whose withdrawals it doesn't apply to them. That record's ids then take nothing
from what is shared already, nor from a new share while such a table is present.

**What failed on the way.** Renaming the record's entity lost real withdrawals. Going only by the present tables lost the rows at the next `drop`,
even after a plain withdrawal, as a model testing the core showed.

**Cost.** A new field in the state.

**Test.** `tests/cluster/test_restore_namesakes.py`: `test_a_trial_takes_nobody_from_a_shared_cohort` and
`test_a_trial_after_the_backup_takes_nobody_from_a_shared_cohort`.
