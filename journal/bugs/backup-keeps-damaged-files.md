# `backup` succeeded, and pruned, while what it kept could not be restored

**Found by** a model reading the manual, which admitted it.

**How it showed.** A file in the folder was damaged with no change of its size or time. Backups went on succeeding until the rotation reached it, and `--keep` deleted the epochs that didn't need it.

**Cause.** To save reading, a backup verified only a few of the files that were there.

**Fix.** It verifies every file of its epoch. With `--keep` it verifies the other epochs that stay too, before it deletes anything. The rotation is deleted.

**Cost.** Each backup reads from the folder all that it keeps, where it read about as much as it copied.
With 199 MB in the page cache and nothing to copy, three runs took 0.24 to 0.38 s on a crowded machine, against 0.51 s for the first copy. A larger folder goes at the speed of its disk, which was not measured.
The year's benchmark will miss its target of reading at most twice what is copied.

**Test.** `test_what_a_backup_keeps_can_be_restored` in tests/cluster/test_backup_folder.py.
