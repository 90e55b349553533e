# A file of only blank rows was refused as already loaded

**Found by** a model using the loader as an analyst would.

**How it showed.** A quiet site's header and blank line refused the second night's batch.

**Cause.** Files were left out of the check by an estimate of rows that counted blank lines.

**Fix.** A file is read until its first row that isn't blank. A blank row under a partition folder is skipped too: the folder's
value had counted as the row's.

**Cost.** None.

**Test.** `test_files_of_blank_rows_are_no_repeats`, in tests/cluster/test_files_as_written.py.
