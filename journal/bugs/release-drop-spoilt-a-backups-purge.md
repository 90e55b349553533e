# A release's drop made a backup skip the purge of labels

**Found by** a model testing [the backup's wait](backup-waits-for-later-removals.md), which brought it in.

**How it showed.** A release was dropped while `backup --keep 1` finished a purge. The command succeeded, and the folder held a text id that had been withdrawn before it began.

**Cause.** A release's drop takes no lock and changes the marks, so the round committed nothing. Its caller wasn't told, and took the purge for done.

**Fix.** A round says whether it was in vain. The debt then stays, and the round is repeated.

**Test.** tests/cluster/test_backup_beside_a_release_drop.py drops the release ahead of each of the purge's two commits.
