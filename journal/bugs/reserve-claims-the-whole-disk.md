# The reserve claims the whole of a very small disk

**Found by** running the script for an older bug, in which `drop` failed on full disks.

**How it showed.** After 100,000 ids were withdrawn on disks of 32 MiB, the purge never ended. Every write failed with "disk is full", though two thirds of each disk were free.

**Cause.** Such a list asks for a reserve of 32 MiB, and other files leave alone whatever the reserve still lacks. Withdrawals used to rewrite their runs before the list existed, which hid it.

**Fix.** The reserve asks for at most half of its file system.

**Cost.** None on disks of 64 MiB or more, unless the state is over a sixteenth of the disk.

**Test.** `disks_of_the_reserves_size` in `tests/cluster/test_long_lists_of_withdrawn.py`.
