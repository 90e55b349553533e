# One flipped bit in a Parquet footer dropped rows

**Found by** a model testing repeated commands.

**How it showed.** 2,952 of 5,000 rows loaded, with exit status 0.

**Cause.** A row group's count was trusted, and no checksum covers it.

**Fix.** It must equal each read column's count and the sum of its pages, and the groups must add up to the file's count.

**Cost.** None.

**Test.** `test_every_row_count_of_a_parquet_file_must_agree`, in `tests/cluster/test_one_reading.py`.
