# A backup deleted files that it had never written

**Found by** a model testing the operator's tools.

**How it showed.** Documents in `DIR/files` that were named by their MD5 or SHA-256 were gone after a first `backup`, with no `--keep`.

**Cause.** Any name that began with 32 hexadecimal digits counted as the backup's own.

**Fix.** A backup lists its files in `shellcube-claims` before it writes them, and a manifest's files before it removes or replaces that. It deletes only what is listed.
Two other ways were weighed, and not built. A mark on the folder proves nothing of files that are put there later. Hashing a file to compare it with its name can't prove a half-written one, and reads other people's files every night.

**Cost.** One small synced write for each manifest that is written or removed. What an interrupted backup of an earlier release left, and no later one needs, stays with a warning.

**Test.** `tests/cluster/test_backup_folder.py`: `test_only_files_that_a_backup_wrote_are_deleted`.
