# A withdrawal from a large shared table needs free space

**Found by** a model reading its own change.

**How it showed.** With no free space, `withdraw` of someone who is in a shared table of over 1 MiB exits 1, and names the table. Nothing is lost.

**Cause.** The parts that held the participant are written again before the commit, and a disk's reserve is only for states and lists of the withdrawn.

**Fix.** If a part doesn't fit, the table's record gets a compressed map of its withdrawn rows, which gateways leave out. The controller writes the part again once there is room, and `purged` and `backup --keep` wait for that.

**What else was weighed.** A reserve for every part would double those tables' room. A list of keys would take ten bytes for each id in every state, where the map takes at most about a bit for each row.

**Cost.** A field in the state. Gateways fill such a part twice.

**Test.** `test_no_free_space_is_needed[large_share]` and `[large_share_taken_back]` in tests/cluster/test_long_lists_of_withdrawn.py.
