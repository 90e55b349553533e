# A manifest that couldn't be examined counted as absent

**Found by** a model checking the code against outside sources.

**How it showed.** With `stat` failing, `restore` brought back a withdrawn participant, and `backup` deleted an earlier backup's
files.

**Cause.** The listing skipped any entry with an error. Unreadable manifests were also skipped in the check of the folder's owner,
and a failed lock counted as held.

**Fix.** Each of those errors ends the command. Nothing is pruned unless every manifest is read and is this cluster's.

**Cost.** A damaged manifest must be moved out by hand, where `--keep` used to delete it.

**Test.** `tests/cluster/test_backup_folder.py`: `test_a_manifest_that_cannot_be_examined_is_not_absent`.
