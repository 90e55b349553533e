# On nearly full disks, a purge doesn't end behind a retracted batch that a release keeps

**Found by** a model testing the core

**How it showed.** A retraction [waits for room](retraction-beside-release.md) beside a release. After a later withdrawal, `purged` stays false. Answers are right.

**Cause.** A table has one mark and one list of pending slices, for all that it is erasing. The participants' slices are rewritten, but only the last round purges
the dictionary, and that waits for the batch. So their text ids, and labels that only they had, stay in the table's dictionary. Those slices also lose the batch, and so
stop sharing runs with the release. A withdrawal from many slices, or the retraction of a batch that no release has, can therefore still use up the room.

**Fix.** An entity's [mark](../mark-then-purge.md) comes off with its slice, and the list of pending slices is for batches alone. Labels are purged once only
waiting slices are left, and a batch that a release keeps no longer counts against `purged` or `backup --keep`.

A withdrawal from many slices could still use up the room, since those stopped sharing runs with the release. That went with [frozen copies](../releases.md).

**Test.** `tests/cluster/test_retraction_beside_release.py`.
