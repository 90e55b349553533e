# After `restore --rights cluster`, a policy tested another column

**Found by** a model testing the operator's tools.

**How it showed.** A standby had its own policy on `region`. Its source gave that name to another level, and after the refresh the analyst saw just the rows that had been hidden.

**Cause.** A drop leaves policies only their levels' names, and only the backup's policies were brought through later renames.

**Fix.** The cluster's record of the dropped table says what each name meant, and its policies follow those columns. One whose level is gone lets nothing be read.

**Cost.** None.

**Test.** `test_a_standbys_own_policy_follows_its_level` in tests/cluster/test_restore_removals.py.
