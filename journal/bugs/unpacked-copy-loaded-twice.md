# A file loaded beside its packed copy

**Found by** a model testing input files.

**How it showed.** A folder with `visits.csv.gz` and `visits.csv` doubled every count.

**Cause.** A file was known by its packed bytes, and no rule of names knew such a copy.

**Fix.** A table lists a compressed file by the digest of what it holds. A folder with one name in two formats is refused too.

The rule of names alone was not enough: it misses `night/*`, and a copy that comes in a later batch.

**Cost.** A compressed file is unpacked once more. Three dry runs of 3 million rows in one gzip file, in turns on a crowded machine, took 2.8, 2.1 and 1.8 s before, and 3.1, 3.3 and 2.7 s after. Plain CSV and Parquet cost no more. A packed file that 0.4.0 or earlier loaded is [known by its facts](../copies-of-old-batches.md).

**Test.** `test_a_packed_file_is_the_same_as_its_content` and `test_a_converted_copy_in_a_folder_is_refused`, in `tests/cluster/test_one_reading.py`.
