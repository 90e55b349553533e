# `node remove` deleted the last copies of an open transaction's files

**Found by** a model testing the core, and models testing histories and the operator's tools

**How it showed.** After three healthy nodes were removed, an open transaction failed with 08006.

**Cause.** The command counted only the latest version's files.

**Fix.** `node remove` and `node drain` wait until no process pins a version from before the nodes were empty, and say what they
wait for.

**Cost.** Both commands wait for older transactions, exports, backups and loads. Moving the pinned files would spare that, but no
state records where such copies are, so a second removal would have to find them again.

**Test.** `tests/cluster/test_pins_kept.py`
