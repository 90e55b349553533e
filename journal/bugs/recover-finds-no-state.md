# `recover` could not go on once every node was put back from a snapshot

**Found by** a model testing the operator's tools.

**How it showed.** The catalog had kept a later root. Before a controller started, `recover` said that there was nothing to recover.
After, it said that no version was left, though every node had a whole one.

**Cause.** The witnesses take the catalog's root without anybody having read its state, and keep no other. `recover` knew only roots,
and took a quorum's word though a later root was about to displace it.

**Fix.** A later root that can't be read makes a recovery needed. If no root can be read, `recover` lists the nodes' states, and takes
the latest that decodes.

**Cost.** Such a state may be of a commit that was never acknowledged.

**Test.** `tests/cluster/test_nodes_from_a_snapshot.py`
