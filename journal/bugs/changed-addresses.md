# Nodes' new addresses strand a stopped cluster, and fail open transactions

**Found by** a model testing the core.

**How it showed.** After every node of a stopped cluster got a new address, it could not start, and `node add --name` could not
commit. Changed one at a time, they gave an open transaction 08006.

**Cause.** A root and a pinned version are read only at the addresses that they record.

**Fix.** In the network layer, so for every caller. Once a connection to a node's given address has failed, the next tries the address
where that node last answered, or else the one in `cluster.toml`. The node proves its id in the handshake.

**What failed on the way.** Having `AddHeirs` take over the newer version's addresses was not enough for the transaction, and was
undone.

**Cost.** If the old address drops packets, each process waits for one connection to time out, 10 s.

**Test.** tests/cluster/test_changed_addresses.py.
