# A copy of a cluster deletes the original's backups

**Found by** a model testing [copies of a cluster](../copies-of-a-cluster.md).

**How it showed.** A drill's copy dropped a table, and then ran the original's nightly `backup --keep 1`. That left the folder with no facts, and the original's next backup was refused.

**Cause.** A folder knows its cluster by the stored id and history, which the copy shares until the original's next backup of a later change.

**Fix.** A manifest records the catalog's addresses, and the next backup must share one, as in the handshake. A folder whose last backup is an earlier release's has none, and at first went to whichever
cluster backed up next. Now that cluster must have most of its nodes at the addresses that they had under the earlier release: the state and `cluster.toml` agree on those, and `node add` hasn't changed them.
A copy that was also moved under the earlier release passed that. But no copy can use its original's catalog, and etcd counts the writes of the root's key, which are one for each version.
A catalog with fewer has replaced another, and such a cluster is refused too. An exact comparison refused every cluster of 0.2.0, which skipped a version at each election, so the catalog must lack more than the backup has epochs and tables. The root's base of ids was no use for this, since it also leaps at each election.

That refused a cluster that had more elections under 0.2.0. Allowing one skipped version for each of the catalog's terms let the copy through again.
But 0.2.0's versions have no ids, so the root's lineage shows how many there were, and at most half were skipped. A copy's catalog lacks them all, since 0.2.0 [couldn't start at new addresses](changed-addresses.md).
The lineage reaches back 512 versions. Such a cluster still needs a new folder if it has had more since 0.2.0, and no backup by 0.4.0 or later.
All that is then stored is that the catalog lacks some versions, and a copy that got its catalog at that version lacks as many. Admitting both would let the copy delete backups, and the refusal loses nothing. A test that made 512 versions showed it, but took three to five minutes, and was left out.

**Second fix.** Nothing stored tells the two apart, so the counting is gone. A folder with no addresses is refused until the operator gives `--adopt-folder`, once.

**Cost.** A cluster whose whole catalog has moved since its last backup needs a new folder. It can still restore from the old one.

**Test.** `test_a_copy_deletes_none_of_the_originals_backups` in tests/cluster/test_copied_cluster.py, and `test_a_copy_leaves_an_earlier_releases_backups_alone` in tests/cluster/test_stored.py.
tests/cluster/test_copy_moved_earlier.py has the copy that was moved earlier.
