# In Parquet's strings, `12.000` loaded as 12 beside another column's `1.234,50`

**Found by** a model testing SQL and the clients.

**How it showed.** A German CSV file that was turned into Parquet, with every column a string, loaded 12 for 12,000 with no word. The CSV file itself loaded rightly.

**Cause.** Only CSV let a file's other columns prove its decimal mark.

**Fix.** Such a value refuses the batch if a number in any of its Parquet strings has a decimal comma. The message names `--decimal`.

**What failed.** At first a decimal point anywhere in the batch excused it. A testing model loaded 12 again by adding an American file.

**Cost.** Such files need `--decimal comma`.

**Test.** `test_a_point_in_parquets_text_is_doubted_beside_a_comma` in tests/cluster/test_files_as_written.py, and tests/cluster/test_marks_of_two_files.py.
