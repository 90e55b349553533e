# The id 1.000 withdrew participant 1

**Found by** a model testing input files.

**How it showed.** In a list of several columns, `1.000` erased 1 and kept 1000. A correction's keys were read the same way.

**Cause.** A point was taken for a decimal mark except among semicolons, and other columns could settle it there. Only a list of one column had a guard.

**Fix.** In an integer id or key, only an option, the column's format or its own values settle the mark. A list's id with groups of digits needs the option or the format.

Three more of the kind were found by reading, and are refused: a bare `NA` withdrew the participant NA, a Parquet row with no id was passed over, and a bare list under a folder `pid=3` withdrew 3.

**Cost.** Ids that were all written as `%.3f` and are all below 1000 need `--decimal point`.

**Test.** `test_a_doubtful_id_withdraws_nobody` and the five after it, in `tests/cluster/test_misread_removals.py`.
