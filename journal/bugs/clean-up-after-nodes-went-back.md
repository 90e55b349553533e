# Clean-up deleted what was left on nodes that were put back from a snapshot

**Found by** a model testing the core.

**How it showed.** All nodes were put back while the controllers ran. Of 114 files, 6 were left, and no slice had a copy.

**Cause.** The leader had the later state in memory, stored it again, and deleted the older runs that it didn't name.

**Fix.** A node is not cleaned while it should hold a file of the latest version that no live node has.

**Cost.** After a shard is lost for good, its holders are cleaned, and purges end, only once its table is dropped or the cluster recovered.

**Test.** tests/cluster/test_nodes_put_back.py.
