# A hidden folder was loaded if its name had `=`

**Found by** a model using the loader as an analyst would.

**How it showed.** `.site=A.old` was loaded beside `site=A`, so that site counted twice.

**Cause.** The exception for columns such as `_year` never asked whether the name was a column.

**Fix.** It asks the table. `infer` has none, so it takes such a folder only if it begins with `_` and stands beside no other
data. A table format's folder that can't be read is now an error too, and no longer counts as absent.

**Cost.** None.

**Test.** `test_a_partition_that_was_set_aside_is_skipped`, in tests/cluster/test_files_as_written.py.
