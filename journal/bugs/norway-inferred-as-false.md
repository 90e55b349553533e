# `infer` took a column of only `NO` for a boolean

**Found by** a model testing as an analyst.

**How it showed.** One country's file, with `NO` in every row, got `country boolean` with no comment, and Norway loaded as false.

**Cause.** Any word that a boolean accepts counted as proof of one.

**Fix.** `NO` and `ON` in capitals need another such word beside them. Alone they are text, which loads as written.

**Cost.** None.

**Test.** `test_infer_takes_no_place_for_a_boolean` in tests/cluster/test_files_as_written.py.
