# A load that was repeated from a compressed copy brought back retracted facts

**Found by** a model testing the fixes of the readers.

**How it showed.** After a restore, the night's file was loaded again as `b.csv.gz`. What `retract --where` had taken from it was back, with no note.

**Cause.** A removal finds its batches by name and fingerprint, and that was of the packed bytes. Only the list of loaded files went by what they hold.

**Fix.** A batch also keeps the sum of that list's digests, and either sum identifies it. Changing the fingerprint itself would have lost the match with earlier releases' batches of compressed files.

**Cost.** 16 bytes in the state for each batch of compressed or partitioned files. An earlier release's batch of such files is still known only by its own bytes.

**Test.** `test_a_load_that_is_repeated_from_its_compressed_copy_loses_the_same_facts`, in `tests/cluster/test_one_reading.py`.
