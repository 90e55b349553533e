# On full disks, single withdrawals could fail after a long one

**Found by** a model testing the fix of [long withdrawals](long-withdrawal-on-full-disks.md). CI then failed on it, with nothing else running.

**How it showed.** On full disks, 100,000 scattered ids were withdrawn from six tables. Later withdrawals of one id took 8 to 56 s, and in two runs of three one failed. Nothing was lost.

**Causes.** A trace of the reserve and the states on a disk showed two.

1. The reserve lagged the loads by up to four seconds: one tick sized it, and the next wrote it. On an idle machine six loads took less, so the disks filled while it had 4 or 8 MiB of its 20.
   On one crowded core it had 16, and the test passed. So running that test alone, as we had arranged, made it likelier to fail.
2. Until their purge, the marks are in every state. Each commit stores a whole state, the purge's too, and only clean-up deleted them. That waits 20 s after a start, is held back by any older open change, and stops while no controller leads.
   A round of the purge that waited for room pinned its own base, and so kept that room taken.

**Fix.** A node grows the reserve when it stores a state, before it replies. It appends to the file, where it used to write it afresh and so offer the room to other programs.
A node that has no room for a state or a list moves the states before the published one into memory, and serves them from there until clean-up.

**Not chosen.** Deleting those states outright would lose the pins of open transactions, since the controller learns from a pinned state which files to keep.
A committer that reads the pins and orders the deletion would have to wait as clean-up does, and the pins of waiting commits would still hold the room.
Keeping long marks in files of their own would change the state's format.

**Cost.** A state's three holders decode it before they reply, and write up to 16 MiB more whenever the reserve doubles. On full disks, old states take up to an eighth of a node's memory. Past that, a commit waits for clean-up as before.
A transaction can lose its pin, and fail, if its state was moved and all three holders restart before clean-up has [put it back](restarts-lost-a-moved-state.md).

**Test.** tests/cluster/test_piled_up_states.py, and tests/cluster/test_spent_reserve.py, which no longer runs alone.
