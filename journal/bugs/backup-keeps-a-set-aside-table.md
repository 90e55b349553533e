# `backup --keep 1` succeeded with withdrawn ids in a table that was set aside

**Found by** a model reading [the fix of `purged`](purged-beside-a-set-aside-table.md).

**How it showed.** After a withdrawal, `backup --keep 1` exited 0 with no word, which the manual gives as the sign that the folder is clean. The backup had every row of the table.

**Cause.** The command looked only for marked rows, and nothing marks those of such a table.

**Fix.** It is treated as a purge that can't be finished: the backup is made, and `--keep` fails and names the table. Once that is shared again or taken back, the next one cleans the folder.
Nothing says which of its rows are the withdrawn's, and leaving it out would lose its author's only copy.

**Cost.** Until then each `backup --keep` exits 1.

**Test.** `test_it_waits_for_a_shared_table_that_is_set_aside` in tests/cluster/test_purged_means_gone.py.
