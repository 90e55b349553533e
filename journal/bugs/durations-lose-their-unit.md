# Parquet durations loaded as bare counts of each file's unit

**Found by** a model testing the operator's tools.

**How it showed.** Three days was 259200000000 from one file and a thousand times that from another.

**Cause.** Parquet has no such type, and the unit is only in Arrow's schema in the footer, which was not read.

**Fix.** Durations and pandas' periods are refused, as times of day are.

**Cost.** Such a column must be exported as a number.

**Test.** `test_a_count_of_time_with_no_unit_is_refused`, in tests/cluster/test_files_as_written.py.
