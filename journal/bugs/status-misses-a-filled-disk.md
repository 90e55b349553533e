# `status` misses a disk that another program has nearly filled

**Found by** a developer, by reading.

**How it showed.** Another program left 1 MiB free of 80. `status` reported no full disk. With no byte free, it did.

**Cause.** `status` calls a disk full once the node's files take nine tenths of their size plus the free space. That leaves out other programs' files, so a node with few files can be nearly out of room and pass.

**Still open.** Counting under 1 MiB free as full was tried, and misjudged very small disks. Taking the reserve's shortfall off the reported free bytes was not tried: the purge plans by that figure, and would put off rewrites that free space.
A right fix has the node report its disk's size, and whether it refuses files.

**Test.** `a_little_is_free` in tests/cluster/test_filled_by_others.py is expected to fail.
