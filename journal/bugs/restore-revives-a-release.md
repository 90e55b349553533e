# A restore in place brought back a dropped release

**Found by** a model testing the operator's tools.

**How it showed.** The release returned with a batch that had been retracted. A release named after the backup vanished.

**Cause.** Only the folder's latest manifest was asked which releases last.

**Fix.** The state records dropped releases, and a restore heeds them and keeps the cluster's own.

**Cost.** None.

**Test.** `tests/cluster/test_restore_identity.py`: `test_the_cluster_knows_best_of_its_releases`.
