# A file loaded twice if its partition's value was spelled otherwise

**Found by** a model testing the operator's tools.

**How it showed.** `month=01` and then `month=1` counted every fact twice. So did the same path after `alter` added a column that
a folder named.

**Cause.** A file's digest took in the folders' text, for the columns that the table had then.

**Fix.** The stored digest takes in the values, in one spelling. A file is also looked up as it is spelled, for lists that 0.3.0
stored, and without the table's later columns. A file that 0.3.0 loaded under one unusual spelling is not recognised under
another: only its digest was kept.

**Cost.** None.

**Test.** `test_a_partition_is_known_by_its_values`, in tests/cluster/test_files_as_written.py.
