# A partition counted only if the argument spelt it

**Found by** a model testing input files.

**How it showed.** In `year=2026`, `load --missing-null .` loaded a file a second time, with a NULL year.

**Cause.** Folders were read from the path as it was typed.

**Fix.** They are read from the whole path, and then from the targets of its links.

**Cost.** A few system calls for each file.

**Test.** `test_a_partition_counts_however_its_file_is_named`, in `tests/cluster/test_one_reading.py`.
