# A trial's `withdraw --only` deletes a real participant from restored cohorts

**Found by** a model mending [the same for a plain withdrawal](trial-takes-shared-rows.md).

**How it showed.** A smoke test withdrew id 2 with `--only` and dropped its table. After a restore of another cluster's backup, no
shared table had participant 2. The backup keeps the rows, and a new cluster gets them.

**Cause.** `--only` reaches shared tables, and leaves the id in other fact tables, so nothing shows that this one is somebody else.
A withdrawal made with 0.3.0 is alike.

**Open.** The restore should record, in a new field of the dropped table's record, which tables it is unrelated to. Renaming the
record's entity instead lost real withdrawals.

**Test.** `tests/cluster/test_restore_namesakes.py`: `test_a_trial_takes_nobody_from_a_shared_cohort`, expected to fail with `--only`.
