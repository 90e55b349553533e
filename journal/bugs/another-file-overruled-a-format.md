# Another file's column overruled a format

**Found by** a model testing the readers of files.

**How it showed.** A British file's height 1.734, declared `point`, was refused for a German file's weight 70,5. No release had this.

**Cause.** The survey pooled all columns of all CSV files.

**Fix.** A CSV column's format is doubted only by its own values in the batch, and by its own file's columns. A column with no format is still doubted from any file.

**Cost.** None.

**Test.** `test_another_files_column_leaves_a_format_alone`, in `tests/cluster/test_doubted_readings.py`.
