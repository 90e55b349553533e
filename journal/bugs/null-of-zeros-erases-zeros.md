# `--null 00000000` made every zero NULL

**Found by** a model using the loader as an analyst would.

**How it showed.** With that mark for an empty date, `avg(died)` was 1 for 0.25.

**Cause.** Every `--null` word was also parsed as a number, and matched by value.

**Fix.** A word with a leading zero is a code, and matches only itself.

**Cost.** None.

**Test.** `test_a_null_with_a_leading_zero_is_no_number`, in tests/cluster/test_files_as_written.py.
