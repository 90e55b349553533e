# A witness's record that gave a read error was never written again

**Found by** a model trying to break the witnesses' fixes.

**How it showed.** A node of one disk stayed `catching_up`, and five such nodes answered nothing after a whole restart. 0.3.0 had
mended it at once.

**Cause.** The fix for late disks never overwrote a record that it could not read, in case it held a later root.

**Fix.** A witness that has caught up, or that is writing the root which the others confirmed, replaces a record that gives a read
error on a disk in use. One of a later format is still left alone.

**Cost.** None.

**Test.** tests/cluster/test_unreadable_record.py.
