# A restore retracted a live batch because a trial table had retracted one like it

**Found by** a model testing the operator's tools.

**How it showed.** A new cluster's smoke test loaded and retracted a file. The production backup then lost the batch of that name.

**Cause.** Tables and batches were matched by name and fingerprint.

**Fix.** Each table has a random id that restores keep, and a retraction needs the same table and the same commit. An unrelated
cluster's withdrawals are ignored if their table was dropped before the backup, and otherwise refuse the restore, since they may
be real.

**Cost.** New fields in the state and the manifest. Only clocks can order an unrelated cluster's drop and a backup.

**Test.** `tests/cluster/test_restore_identity.py`: `test_a_trial_under_the_same_names_takes_nothing`.
