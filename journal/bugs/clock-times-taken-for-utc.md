# Trino's clock times were taken for UTC

**Found by** a model testing input files.

**How it showed.** 09:30 loaded as 11:30 in a column whose zone is Berlin.

**Cause.** Any writer whose name begins with `parquet-mr` was taken to mean instants by Parquet's 96-bit form.

**Fix.** Spark's keys show an instant, and so does a `writer.time.zone` other than UTC, from which Trino's source converts its times. Otherwise Trino's are a clock's. The library's bare name could be either, and is refused where the two readings differ.

No such writer was run. The tests' files are pyarrow's, with other footers.

**Cost.** Hive's files no longer load into a column whose zone isn't UTC, unless they name their own.

**Test.** `test_a_clock_time_is_an_instant_only_if_its_writer_means_one`, in `tests/cluster/test_one_reading.py`.
