# `backup --keep 1` kept withdrawn and retracted facts that were only marked

**Found by** a model testing the operator's tools.

**How it showed.** A withdrawn person's id and diagnosis, or a retracted batch's labels, were in the folder's only backup.

**Cause.** A backup copies files as they are. A frozen copy is always purged after the commit, and on full disks so is a table.

**Fix.** With `--keep`, such a backup is followed by the purge, which the command does itself if no controller does, and by a second backup that replaces it.
If the purge can't go on, the first one stays and the command fails.

**What failed on the way.** The first changes only warned.

**Cost.** `backup --keep` takes as long as the purge, and copies the rewritten files.

**Test.** `tests/cluster/test_unfinished_removals.py`: `test_keep_leaves_nothing_that_a_frozen_copy_only_marks`.
`test_backup_folder.py`: `test_a_releases_row_that_awaits_its_purge_is_warned_of`.
