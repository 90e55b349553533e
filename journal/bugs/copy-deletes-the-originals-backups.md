# A copy of a cluster deletes the original's backups

**Found by** a model testing [copies of a cluster](../copies-of-a-cluster.md).

**How it showed.** A drill's copy dropped a table, and then ran the original's nightly `backup --keep 1`. That left the folder with no facts, and the original's next backup was refused.

**Cause.** A folder knows its cluster by the stored id and history, which the copy shares until the original's next backup of a later change.

**Open.** A manifest could record the catalog's addresses, as the handshake does. A cluster that has moved for good would then need a way to take its folder along.

**Cost.** None.

**Test.** `test_a_copy_deletes_none_of_the_originals_backups` in tests/cluster/test_copied_cluster.py, expected to fail.
