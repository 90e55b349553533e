# On a standby, a release of an earlier epoch had other facts than that epoch had

**Found by** a model testing the operator's tools.

**How it showed.** After a refresh, `release create --epoch 3` succeeded, with 300 facts where statements had read 200.

**Cause.** It only counted the batches above that epoch. Restored batches have their source's epochs, and added up.

**Fix.** An epoch from before the last restore is refused, as the manual said.

**Cost.** None.

**Test.** `test_a_release_cannot_name_an_epoch_from_before_a_restore` in tests/cluster/test_restore_removals.py.
