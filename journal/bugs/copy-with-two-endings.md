# A converted copy with two endings loaded twice

**Found by** a model testing the readers of files.

**How it showed.** `a.snappy.parquet`, `a.csv.parquet`, `a.parquet.gzip` or `a.pq` beside `a.csv` doubled every row.

**Cause.** The rule of names took off one ending from each of two short lists.

**Fix.** It takes off any run of endings of formats and compressions, and knows more of each.

**Cost.** Different files with such names must be named as arguments.

**Test.** `test_a_converted_copy_in_a_folder_is_refused`, in `tests/cluster/test_one_reading.py`.
