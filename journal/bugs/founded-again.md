# Erased hosts that ran again during `reset-catalog` founded a second, empty history

**Found by** a model testing the operator's tools.

**How it showed.** Every first node had been replaced. Their erased hosts ran again, the catalog was reset, and the controllers restarted with the
first `cluster.toml`. They made version 1 on the empty nodes. A gateway with the same file then acknowledged a load, which `recover --accept-loss` later dropped.

**Cause.** Only the nodes in the controller's file were asked whether the cluster had existed.

**Fix.** Each controller and catalog member that sees a root leaves `run/founded`. A controller with that file makes no first version. A catalog member
with it puts `cluster/founded` into a catalog that has no root, which stops every controller, and guards the first version's commit.

A mark left by `reset-catalog` itself was rejected: the command is also run, even by `up`, on a cluster whose first start failed, which could then never be founded.

**The first fix was not enough.** The leading controller's host may be new too, and then only the key stopped it. That is put just after the catalog
has a quorum, so the controller could be quicker, and new hosts can make a quorum alone. Founding now needs
[a vote from every catalog member](../copies-of-a-cluster.md#founding).

**Cost.** An empty file on those hosts. A cluster that loses its catalog between its first commit and that version's publication needs a new folder. It has no table yet.

**Test.** `tests/cluster/test_founded_again.py`.
