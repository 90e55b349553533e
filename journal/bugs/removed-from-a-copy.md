# `node remove` of a dead node, from a whole copy of a local folder, is silent about the real disks

**Found by** a model testing the operator's tools.

**How it showed.** It erased the copy's disks, and printed only "Removed node-3.". The real ones kept their facts. `status` in the real folder advises `node remove`, which erases them.

**Cause.** Any folder of that name is taken for the node's, and a copy can't tell that it is one.

**Open.** The command should advise erasing the disks whenever the node was not running from this folder.

**Test.** `tests/cluster/test_removed_from_a_copy.py`, expected to fail from a copy.
