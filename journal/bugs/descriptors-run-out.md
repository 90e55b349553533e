# With many tables, nodes ran out of descriptors together

**Found by** a model testing at size.

**How it showed.** Under `ulimit -n 2048`, the 27th table aborted four of five nodes.

**Cause.** A node kept every file open that a load gave it. The room for open slices counted only bytes.

**Fix.** It counts files too, up to half of the limit. Past that a shard is open only while it is read, and idle ones are closed to make
room.

**Cost.** Files past that bound are opened and verified again for each scan.

**Test.** `tests/cluster/test_node_caches.py`.
