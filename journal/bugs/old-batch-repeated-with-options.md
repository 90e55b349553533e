# An old batch was repeated with corrected options, and kept its wrong values

**Found by** a model reading the manual's limits.

**How it showed.** A batch of 0.3.1 or earlier, repeated with another `--date-order`, exited 0 with a note.

**Cause.** Those releases didn't record a batch's options, and any were taken to be the same.

**Fix.** A repeat that gives options is refused, and told how to replace the batch.

**Cost.** A true repeat with options across that upgrade fails too, and says that nothing is left to do. A repeat with no options still can't be checked.

**Test.** `test_a_stored_cluster_opens`, in `tests/cluster/test_stored.py`.
