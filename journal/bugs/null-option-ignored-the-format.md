# `--null` erased a real value that looked like it

**Found by** a model testing input files.

**How it showed.** In a column of decimal commas, `--null 9.999` took the code for 9999, and also the real 9,999.

**Cause.** The reader matched the code's text, and the survey of sentinels matched its value, read with a point.

**Fix.** The code is read once, as the file's column is.

**Cost.** None.

**Test.** `test_a_code_for_null_matches_itself_and_changes_nothing_else`, in `tests/cluster/test_one_reading.py`.
