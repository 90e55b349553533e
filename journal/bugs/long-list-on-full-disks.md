# `drop` failed on full disks once the list of the withdrawn was long

**Found by** a model testing the operator's tools

**How it showed.** With 100,000 withdrawn text ids and no free space, `drop` exited 1. Nothing was lost.

**Cause.** A drop copies the whole list into the state, but a disk's reserve was sized from the present state alone.

**Fix.** A disk that holds lists keeps 32 times their size in reserve, up to 32 MiB. A state goes to whichever nodes take it, so
the three that hold the list are enough. Keeping the lists as files would need repair and clean-up for shards of no table, and
a lost one could never be dropped.

**What failed on the way.** Eight times was too little: tables with the same list share one file, and each drop copies it. The test's disks then grew from 32 to 80 MiB,
which a reviewing model noticed: the first case still failed, since a reserve that couldn't be whole didn't grow at all. It now takes half the room. It grows
at the disk's next check, within 2 s, and the tests wait for that.
That too was called fixed, while the testing model's script still failed: a reserve that a commit had used came back only if all of it fitted, so disks that
filled again had none. It now comes back at half the room, if that holds a state. A withdrawal of that many ids at once [still needs room](long-withdrawal-on-full-disks.md).

**Cost.** That room, on three disks for each table. The state still keeps a list for each dropped table's name.

**Test.** `tests/cluster/test_long_lists_of_withdrawn.py`: `test_no_free_space_is_needed`, with `drops`, `drop_with_little_room` and `drop_after_the_reserve_was_used`
