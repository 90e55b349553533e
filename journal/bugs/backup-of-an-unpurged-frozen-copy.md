# `backup --keep 1` kept a withdrawn person's facts in a frozen copy, with no warning

**Found by** a model testing the operator's tools.

**How it showed.** Her id and diagnosis were in the folder's only backup.

**Cause.** The warning skipped frozen copies, which are always purged after the commit.

**Fix.** A frozen copy that awaits its purge is warned of under its table's name.

**Cost.** None.

**Test.** `tests/cluster/test_backup_folder.py`: `test_a_frozen_copy_that_awaits_its_purge_is_warned_of`.
