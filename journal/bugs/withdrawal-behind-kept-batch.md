# On nearly full disks, a purge doesn't end behind a retracted batch that a release keeps

**Open.**

**Found by** a model testing the core

**How it showed.** A retraction [waits for room](retraction-beside-release.md) beside a release. After a later withdrawal, `purged` stays false. Answers are right.

**Cause.** A table has one mark and one list of pending slices, for all that it is erasing. The participants' slices are rewritten, but only the last round purges
the dictionary, and that waits for the batch. So their text ids, and labels that only they had, stay in the table's dictionary. Those slices also lose the batch, and so
stop sharing runs with the release. A withdrawal from many slices, or the retraction of a batch that no release has, can therefore still use up the room.

**Fix.** None. It takes a list of pending slices for entities apart from that for batches, which changes the stored state, and none was tried. Dropping the release or adding space lets the purge end.

**Test.** `test_a_later_withdrawal_is_purged` in `tests/cluster/test_retraction_beside_release.py`, which is expected to fail.
