# A second header loads from Parquet

**Found by** a model testing [the loader](../judging-a-batch.md).

**How it showed.** A survey's export has its questions under the columns' names. As CSV it is refused. Converted to Parquet, it gave a table of only text a participant called `Response ID`.
A repeated header does the same. A number, date or boolean among the columns refuses the row.

**Cause.** Parquet is read a column at a time, and only single values are doubted, such as `Total` or dashes.

**Open.** The search for stray rows would have to take any source's first rows.

**Cost.** None.

**Test.** `test_a_second_header_is_refused_in_parquet` in tests/cluster/test_stray_rows_and_files.py, expected to fail.
