# On full disks, single withdrawals can fail after a long one

**Found by** a model testing the fix of [long withdrawals](long-withdrawal-on-full-disks.md).

**How it showed.** On full disks, 100,000 scattered ids were withdrawn from six tables. Later withdrawals of one id took 8 to 56 s, and in two runs of three one failed. Nothing is lost.

**Cause.** Until their purge, the marks are in every state, at nine bytes for each id and table. Each commit stores a whole state, which only clean-up deletes. So a few commits use up any reserve,
and the next waits 30 s for clean-up and then fails. Clean-up is held back by any older open change, such as a round of the purge, and stops while no controller leads.

**Still open.** A fourth run was only slow, at up to 28 s, and its purge went on steadily. So it is not shown that the purge's commit, which also waits for room, is what held up clean-up, and no change was tried.
A larger reserve only buys more commits. Keeping long marks in files of their own would mend it, but changes the state's format.

**Test.** tests/cluster/test_piled_up_states.py is expected to fail. It stops the controllers, so that one table is enough and it fails every time.
