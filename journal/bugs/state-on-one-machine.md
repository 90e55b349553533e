# All three copies of the state could be on one machine

**Found by** a model testing the core.

**How it showed.** With three nodes on each of three machines, 12 of 80 commits had them so. Losing that machine lost every batch.

**Cause.** `StoreState` took the two witnesses that answered last and any other node, whatever their labels.

**Fix.** Each home is the node that shares least with those before it, by the same `Nearness` that ranks substitutes. The third is
outside the witnesses only if that is no nearer.

**Cost.** A commit may wait for a slower witness on another machine.

**Test.** tests/cluster/test_state_copies.py.
