# A root that outgrew its block could not be written on full disks

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** With rack labels of 1,262 bytes and no free space, commits stopped until space was freed. Nothing was lost.

**Cause.** On a full disk a witness overwrites its record, which was taken to fit 4 KiB. But a root lists some nodes with their labels, and grows with each of
its first 512 commits. The write that needed another block failed half done, and so also spoiled the old record.

**Fix.** The new end is written first, and is taken back if it doesn't fit. The witness then uses the disk's reserve, as a state does. It also does so for its first record.
That left a root waiting if states had used up the reserve to the last block, and clean-up waited for that root. So each record now holds blocks past its end, by `fallocate`, and grows into them. A file system without that call has only the reserve.

**Cost.** A few blocks of each witness's disks, and one more call for each root.

**Test.** tests/cluster/test_long_roots.py.
