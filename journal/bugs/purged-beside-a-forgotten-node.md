# `purged` was true while a node that `recover` had forgotten kept the facts

**Found by** a model testing the operator's tools.

**How it showed.** `recover` gave up a `node add`. After a `drop`, that node still had all its runs.

**Cause.** Clean-up knows only the state's nodes.

**Fix.** A recovery that gives up versions adds, as draining, each node that answers or is in `cluster.toml`, and that its state lacks.

**Cost.** One that is gone for good holds up purges until `node remove`.

**Test.** `tests/cluster/test_nodes_from_a_snapshot.py`: `test_a_purge_reaches_a_node_whose_addition_was_lost`
