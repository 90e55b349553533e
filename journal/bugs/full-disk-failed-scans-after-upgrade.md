# One full disk failed everybody's scans after an upgrade

**Found by** a model testing the operator's tools.

**How it showed.** After an upgrade from 0.3.1, with one node of five full, scans failed with "disk is full" until the table had been rewritten. With all full they kept failing.

**Cause.** A node converts an old run when it opens it, and spills the copy to a disk. The gateway took a full disk for the query's fault, and asked no other holder.

**Fix.** A copy that no disk takes stays in memory, and is charged to the room for open shards. If memory is short too, the node fails, and the gateway asks another holder.

**Cost.** Once that room is used up, a node with full disks converts the other runs again for each query.

**Test.** tests/cluster/test_upgrade_on_full_disks.py. No test has a node that is short of both disk and memory.
