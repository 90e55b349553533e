# A skipped column decided the decimal mark

**Found by** a model testing input files.

**How it showed.** Beside a column of ticked options such as `"1,2"`, the dose 1.250 loaded as 1250.

**Cause.** A column that proved nothing took its mark, or its order of day and month, from the file's other columns.

**Fix.** That rule is gone. Other columns can only cast doubt, which refuses the batch. A loaded column does so from any of the batch's files.

Ignoring skipped columns was not built. It reads this file rightly, but then reads a German 1.250 as 1.25 beside a skipped 2,5.

**Cost.** A file that leant on its other columns needs `[formats]` or an option. So that the first is enough, `point` now holds among semicolons too.

**Test.** `test_nothing_else_settles_a_columns_decimal_mark`, in `tests/cluster/test_one_reading.py`. For dates, `test_misread_times.py`.
