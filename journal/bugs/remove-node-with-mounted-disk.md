# `node remove` never finished for a local node whose disk is a mount point

**Found by** a model testing the core.

**How it showed.** Each try failed with "Device or resource busy". The node had left the cluster, but stayed in `cluster.toml`, and its other disk kept facts that no withdrawal would reach.

**Cause.** `remove_all` throws at the first thing that it can't remove.

**Fix.** Everything that can be deleted is. If a file stays, as on a read-only disk, the command says to erase the disks. It edits `cluster.toml` either way.

**Cost.** None.

**Test.** tests/cluster/test_mounted_disk_removed.py.
