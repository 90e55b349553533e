# `--null` was ignored for Parquet text and dates

**Found by** a model using the loader as an analyst would.

**How it showed.** `UNK` and 1900-01-01 loaded as values from Parquet, and as NULL from CSV. No option let NaN into a `numeric`.

**Cause.** Only the CSV reader and the watch for sentinels read the option.

**Fix.** A Parquet piece blanks each cell that CSV would have written as one of the words, before anything is converted.

**Cost.** With `--null`, each distinct Parquet value is printed once.

**Test.** `test_null_applies_to_parquet`, in tests/cluster/test_files_as_written.py.
