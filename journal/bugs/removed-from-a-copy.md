# `node remove` of a dead node, from a whole copy of a local folder, is silent about the real disks

**Found by** a model testing the operator's tools.

**How it showed.** It erased the copy's disks, and printed only "Removed node-3.". The real ones kept their facts. `status` in the real folder advises `node remove`, which erases them.

**Cause.** Any folder of that name is taken for the node's, and a copy can't tell that it is one.

**Fix.** If the node was not running from this folder, the command adds "If this cluster folder is a copy, erase its disks in the original."

**Cost.** The original folder says so too, for a dead node.

**Test.** `tests/cluster/test_removed_from_a_copy.py`.
