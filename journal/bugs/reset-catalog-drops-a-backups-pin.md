# After `reset-catalog`, clean-up deleted a running backup's files

**Found by** a model reading this journal's open ends.

**How it showed.** With the backup paused for 15 s from the reset, it failed for lack of a file of a table that had been dropped meanwhile.

**Cause.** Clean-up waits for the gateways to record their pins again, but nobody lists the commands that have one.

**Fix.** After a new catalog or an election, it waits a pin's lifetime before it reads them. So does a controller that has just started, unless the cluster has seen neither.

**Cost.** A purge comes up to 20 s later after those events.

**Test.** tests/cluster/test_backup_under_way.py.
