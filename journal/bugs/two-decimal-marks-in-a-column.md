# `2.500` loaded as 2.50 beside `2.500,75`

**Found by** a model using the loader as an analyst would.

**How it showed.** In a narrow file of tabs, in a Parquet string column, and in a partition folder despite `--decimal comma`.

**Cause.** Arrow's block parser stops at 100,000 rows by default, so proof was sought in less than the stated 2 MiB. With no proof
each value chose its own mark. Folders didn't get the option.

**Fix.** The parser has no limit of rows, and folders get the option. `DecimalMarks` watches the whole batch, and refuses a column
in which an unproven point stands beside a decimal comma.

**Cost.** One more look at each distinct number whose file has not proved a point.

**Test.** `test_a_column_has_one_decimal_mark`, in tests/cluster/test_files_as_written.py.
