# A copy of a cluster deletes the original's backups

**Found by** a model testing [copies of a cluster](../copies-of-a-cluster.md).

**How it showed.** A drill's copy dropped a table, and then ran the original's nightly `backup --keep 1`. That left the folder with no facts, and the original's next backup was refused.

**Cause.** A folder knows its cluster by the stored id and history, which the copy shares until the original's next backup of a later change.

**Fix.** A manifest records the catalog's addresses, and the next backup must share one, as in the handshake. A folder whose last backup is an earlier release's has none, and at first went to whichever
cluster backed up next. Now that cluster must have most of its nodes at the addresses that they had under the earlier release: the state and `cluster.toml` agree on those, and `node add` hasn't changed them.
A copy that was also moved under the earlier release still passes, since nothing recorded that.

**Cost.** A cluster whose whole catalog has moved since its last backup needs a new folder. It can still restore from the old one.

**Test.** `test_a_copy_deletes_none_of_the_originals_backups` in tests/cluster/test_copied_cluster.py, and `test_a_copy_leaves_an_earlier_releases_backups_alone` in tests/cluster/test_stored.py.
tests/cluster/test_copy_moved_earlier.py shows what is left, and is expected to fail.
