# A second header loads from Parquet

**Found by** a model testing [the loader](../judging-a-batch.md).

**How it showed.** A survey's export has its questions under the columns' names. As CSV it is refused. Converted to Parquet, it gave a table of only text a participant called `Response ID`.
A repeated header does the same. A number, date or boolean among the columns refuses the row.

**Cause.** Parquet is read a column at a time, and only single values are doubted, such as `Total` or dashes.

**Fix.** If every column of a file is text, its first piece gets CSV's search for headers. A header that is repeated in a later piece isn't found.

**Cost.** That piece's columns are in memory together. It was not timed.

**Test.** `test_a_second_header_is_refused_in_parquet` in tests/cluster/test_stray_rows_and_files.py.
