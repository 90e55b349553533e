# A disk that was swapped between a check and a write was written to

**Found by** a model reading this journal's open ends.

**How it showed.** With the node's `open` delayed, another owner's disk had its record replaced, or gained a file.

**Cause.** The check came before the temporary file was made.

**Fix.** It is repeated once that file exists. A disk that comes later lacks the file, so the renaming fails. The other disk sees at most a temporary file, which is removed.

**What failed.** Writing through a descriptor of the folder would touch nothing at all, but every test's and the simulator's file system goes by paths. It was not built.

**Cost.** One more listing of five names for each file and record.

**Test.** tests/cluster/test_swapped_disk.py.
