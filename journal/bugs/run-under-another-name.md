# A run that was overwritten with another sound run reached answers and withdrawals

**Found by** a model testing the core, and a model following up leads

**How it showed.** After one node's runs were overwritten with others of the same size, half of the sums were wrong. A withdrawal
found nobody to drop in such a run, so the real one stayed on all three nodes.

**Cause.** Sections were checked against the file's directory, and the directory against its trailer, but nothing against the
file's name.

**Fix.** `Store::OpenIdentified` hashes a whole file before queries first use it, and then remembers a checksum of its end, which
vouches for the directory at every later opening. A file that the process wrote itself needs no reading. A build hashes every
local file that it looks at.

**Cost.** After a node starts, its first query of each file reads all of that file. A withdrawal or retraction reads the whole of
each run that it examines, where it read one column. Neither was measured. No format changes.

**Test.** `tests/cluster/test_swapped_files.py`
