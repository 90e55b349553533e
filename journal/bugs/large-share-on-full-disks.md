# A withdrawal from a large shared table needs free space

**Found by** a model reading its own change.

**How it showed.** With no free space, `withdraw` of someone who is in a shared table of over 1 MiB exits 1, and names the table. Nothing is lost.

**Cause.** The parts that held the participant are written again before the commit, and a disk's reserve is only for states and lists of the withdrawn.

**Open.** A reserve for every part would double those tables' room. `shellcube.unshare` needs no space, and the withdrawal then succeeds.

**Test.** `tests/cluster/test_long_lists_of_withdrawn.py`: `test_no_free_space_is_needed[large_share]`, expected to fail.
