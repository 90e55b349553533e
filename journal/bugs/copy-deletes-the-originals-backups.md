# A copy of a cluster deletes the original's backups

**Found by** a model testing [copies of a cluster](../copies-of-a-cluster.md).

**How it showed.** A drill's copy dropped a table, and then ran the original's nightly `backup --keep 1`. That left the folder with no facts, and the original's next backup was refused.

**Cause.** A folder knows its cluster by the stored id and history, which the copy shares until the original's next backup of a later change.

**Fix.** A manifest records the catalog's addresses, and the next backup must share one, as in the handshake. A folder whose last backup is an earlier release's has none, and goes to the first that backs up.

**Cost.** A cluster whose whole catalog has moved since its last backup needs a new folder. It can still restore from the old one.

**Test.** `test_a_copy_deletes_none_of_the_originals_backups` in tests/cluster/test_copied_cluster.py.
