# Nodes' new addresses strand a stopped cluster, and fail open transactions

**Found by** a model testing the core.

**How it showed.** After every node of a stopped cluster got a new address, it could not start, and `node add --name` could not
commit. Changed one at a time, they gave an open transaction 08006.

**Cause.** A root and a pinned version are read only at the addresses that they record.

**Open.** Nothing is lost: the old addresses bring the cluster back. Now that a node proves its id in the handshake, a caller
could also try the address in its `cluster.toml`.

**What failed on the way.** Having `AddHeirs` take over the newer version's addresses was not enough for the transaction, and was
undone.

**Cost.** None.

**Test.** tests/cluster/test_changed_addresses.py, expected to fail.
