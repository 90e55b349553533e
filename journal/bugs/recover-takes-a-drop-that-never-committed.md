# `recover` takes a `drop` that never committed

**Found by** a model testing the fixes of recovery.

**How it showed.** `drop` was killed after storing its state, and the nodes' disks were copied. The table took another batch. With the copies put back, `recover --accept-loss` went on without the table.

**Cause.** `LatestStored` ranked states by version, and used the root's lineage only for ties. The winner of that version wasn't in the snapshot, so the loser outranked its committed parent.

**Fix.** A state ranks last if a root lists an earlier stored state, and has another id at this one's version. A missing mark alone proves nothing, since 0.4.0 and earlier made none. So a loser still can't be told in their snapshots, or in one older than the root's lineage.

**Test.** `test_recover_takes_no_loser_whose_rival_came_after_the_snapshot`, in tests/cluster/test_nodes_from_a_snapshot.py.
