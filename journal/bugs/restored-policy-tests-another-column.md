# A restored policy tested another column

**Found by** restoring a backup of 0.3.1 with `--rights backup`, into a cluster that had renamed a column since. No release had the bug.

**How it showed.** The policy's user could read nothing. If two names had been exchanged, the policy tested the wrong column, and showed rows that it should hide.

**Cause.** The restore repeated the renames that the cluster remembered, and brought grants through them, but not policies.

**Fix.** Policies follow the same log. One whose level has been dropped keeps that column's key, and so lets nothing be read, whichever column takes the name.

**Test.** `test_a_restore_repeats_later_changes` in `tests/cluster/test_changing_columns.py`.
