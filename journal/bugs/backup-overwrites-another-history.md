# A cluster that was put back from a snapshot overwrote the backup of what it lost

**Found by** a model testing the operator's tools.

**How it showed.** It reached the same epoch number with other facts, replaced that manifest and pruned its files.

**Cause.** Only epoch numbers were compared.

**Fix.** The state lists a random id for each commit that isn't the controller's, and a manifest names the last. A backup is
refused unless the folder's latest is on that list. One of an earlier release has no id, so its batches and removals are compared
with the cluster's.

**Cost.** Four bytes of state for each command. After a `recover` that gave up something backed up, backups need a new folder.

**Test.** `tests/cluster/test_backup_folder.py`: `test_a_cluster_that_went_back_is_refused_at_any_epoch`.
