# A restore is refused for a release that is older than a dropped column

**Found by** a model testing the core under faults, in one of 16 restores.

**How it showed.** After a backup, facts were corrected by a new column, and one of a release's facts by another column. The new column was then dropped, with a backup before and after.
A restore of the first epoch was refused, since the release needed that column. Nothing is lost, and later epochs can be restored.

**Cause.** By reading: a restore repeats a correction by marking every fact whose key a later backup lacks. That also takes what the other correction took, so the release keeps a fact that is marked by the dropped column.

**Fix.** A restore [repeats no correction](../exact-restores.md), so it makes no such mark.

**Test.** tests/cluster/test_restore_beside_an_old_release.py.
