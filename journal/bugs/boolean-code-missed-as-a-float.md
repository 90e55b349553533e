# A code among booleans was missed as a float

**Found by** a model testing the readers of files.

**How it showed.** pandas wrote 1.0, 0.0 and 9.0. The code 9 missed the last, and the file was refused.

**Cause.** A boolean column's codes were never kept as numbers.

**Fix.** They are, from `[nulls]` and `--null` alike. A `--null` of 0 or 1 still matches only its text, since it may be meant for other columns.

**Cost.** None.

**Test.** `test_a_code_among_booleans_matches_however_it_is_written`, in `tests/cluster/test_doubted_readings.py`.
