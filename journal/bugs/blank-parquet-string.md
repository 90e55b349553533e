# A blank Parquet string loaded into a number, date or boolean as NULL

**Found by** a model testing SQL and the clients.

**How it showed.** A text column with `1.5` and an empty string loaded into `numeric` as 1.50 and NULL, with no word. The manual says that an empty string is not NULL.

**Cause.** `ParseValue` reads blank text as NULL, which is right only for CSV and for folders' names.

**Fix.** It is refused, as `NA` in Parquet is, and the message names `--null`.

**Cost.** Such files now need `--null ''`.

**Test.** `test_a_blank_parquet_string_is_null_only_if_told` in tests/cluster/test_files_as_written.py.
