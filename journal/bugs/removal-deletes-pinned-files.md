# `node remove` deleted the last copies of an open transaction's files

**Found by** a model testing the core, and models testing histories and the operator's tools

**How it showed.** After three healthy nodes were removed, an open transaction failed with 08006.

**Cause.** The command counted only the latest version's files, and a pinned version's state file never got new holders.

**Fix.** `node remove` and `node drain` wait until they see every pinned version's files on three nodes that stay. A pinned state
has heirs too, and draining nodes keep what they inherited earlier.

**What failed on the way.** The first fix waited for older transactions to end. An existing test, which removes a node under an
open transaction, hung.

**Cost.** Both commands take a round of clean-up longer while an old version is pinned. The files of a dropped table have no
heirs, so for those they wait until the transaction ends.

**Test.** `tests/cluster/test_pins_kept.py`
