# `--null` missed a date that was written another way

**Found by** a model testing SQL and the clients.

**How it showed.** With `--null 1900-01-01`, `1900-01-01 00:00:00` in CSV loaded as a date, with no note.

**Cause.** Only numbers, and Parquet's own dates, were compared with `--null` by value.

**Fix.** Every date column is. A leading zero, as in `0001-01-01`, doesn't make a date a code.

**Cost.** None.

**Test.** `test_a_null_date_matches_however_it_is_written` in tests/cluster/test_files_as_written.py.
