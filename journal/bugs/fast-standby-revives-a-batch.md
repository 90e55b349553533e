# A standby whose clock is ahead can bring back a retracted batch

**Found by** a model testing restores, by reading. Another then reproduced it.

**How it shows.** Both clusters load one batch, and the source retracts it. If the standby's clock was ten minutes ahead, restoring its backup on the source brings the batch back.

**Cause.** A removal never reaches a batch that was loaded after it. Where neither cluster has restored the other's change, [only their clocks order the two](../forked-histories.md).

**Open.** Every stored byte is as if the standby had loaded it ten minutes later, when it must stay. So no rule is right for both. Asking the operator was not tried.

**Test.** The second case of tests/cluster/test_standby_clock.py is expected to fail.
