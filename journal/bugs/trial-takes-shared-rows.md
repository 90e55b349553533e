# A trial's withdrawal deleted real participants from restored cohorts

**Found by** a model testing the operator's tools.

**How it showed.** A new cluster's smoke test withdrew id 2 and dropped its table. After a restore the facts had participant 2, but no shared table did.

**Cause.** The restore ignored the trial's record for the facts, but shared tables lose the ids of every dropped table.

**Fix.** An id that left every table doesn't count for shared tables while a present table about those people has not withdrawn it.

**What failed on the way.** The restore first gave such a record's entity another name. The cluster then forgot its own withdrawals
for good, in `create` and in later restores, as a model that tried to break the fix showed.

**Cost.** None. [`--only`](confined-trial-takes-shared-rows.md) needed more.

**Test.** `tests/cluster/test_restore_namesakes.py`: `test_a_trial_takes_nobody_from_a_shared_cohort` and
`test_another_studys_restore_leaves_the_clusters_own_withdrawals`
