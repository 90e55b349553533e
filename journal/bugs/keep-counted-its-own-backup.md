# One `backup --keep 2` can delete every earlier backup

**Found by** a model trying to break the fixes of backups.

**How it showed.** A load committed while the command waited for a purge. The folder then had the command's two epochs, and not last night's.

**Cause.** [Our fix](backup-of-an-unpurged-frozen-copy.md) backs up again after the purge. That replaces the first backup only if the epoch is the same. It was never released.

**Fix.** The command deletes its own first backup once the second is whole.

**Cost.** None.

**Test.** tests/cluster/test_keep_after_a_purge.py.
