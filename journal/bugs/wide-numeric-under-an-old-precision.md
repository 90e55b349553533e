# A widened numeric passed under its old precision, and `export` garbled it

**Found by** a model testing statements.

**How it showed.** After `numeric(9,2)` became `numeric(14,2)`, `export` wrote -12949672.96 for 30000000.00.

**Cause.** Parquet stores nine digits in 32 bits, and the column still claimed nine. Refitting a view missed `VALUES` and arrays' elements. A gateway that had yet to widen the column compared only its type with the epoch's.

**Fix.** Both are refitted, and such a gateway fails with 40001, as it does for an integer.
The test for that found more. A plain scan asked for its columns' types at the end of planning, so one that was widened meanwhile passed the check, and its bigints were read as integers. It now asks for the types that were planned.

**Cost.** None.

**Test.** `test_no_value_passes_the_precision_that_its_view_declares` and `test_no_value_passes_the_precision_that_its_statement_was_planned_with` in `tests/cluster/test_widened_views.py`.
