# An export replaced a file that appeared while it ran

**Found by** a model testing the clients.

**How it showed.** Two exports to one name both succeeded, and one file was gone.

**Cause.** The name was checked only at the start.

**Fix.** Without `--overwrite` the file is named by a call that fails if the name is taken.

**Cost.** None.

**Test.** `tests/cluster/test_written_files.py`: `test_an_export_leaves_a_file_that_appeared_meanwhile`.
