# `drop` and `withdraw` fail on full disks once the list of the withdrawn is long

**Found by** a model testing the operator's tools

**How it showed.** With 100,000 withdrawn text ids and no free space, both commands exit 1. Nothing is lost.

**Cause.** A drop copies the whole list into the state, and a marked withdrawal stores its ids twice, but a disk's reserve is
sized from the present state alone.

**Open.** Not yet tried. The record of a dropped table should name the list's files, which changes the state and the backups'
manifests.

**Test.** `tests/cluster/test_long_lists_of_withdrawn.py`, expected to fail.
