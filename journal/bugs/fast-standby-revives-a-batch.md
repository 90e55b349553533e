# A standby whose clock is ahead can bring back a retracted batch

**Found by** a model testing restores, by reading. Another then reproduced it.

**How it shows.** Both clusters load one batch, and the source retracts it. If the standby's clock was ten minutes ahead, restoring its backup on the source brings the batch back.

**Cause.** A removal never reaches a batch that was loaded after it. Where neither cluster has restored the other's change, [only their clocks order the two](../forked-histories.md).

**Why no merge is right.** Every stored byte is as if the standby had loaded it ten minutes later, when it must stay. So no rule is right for both.

**Tried, and undone.** A backup has the records of every removal that its cluster knew of, so such pairs can be found with no clock. The restore then asked for `--doubtful-retractions`, which mended this case for batches, conditions and corrections.
But a model testing the change showed that clusters with right clocks have such pairs too, as when both repeat one retraction and the source then loads the batch again. The standby's every refresh was refused, after its tables had been dropped, since no stored record has a place for the answer.
The option also answered its other question unasked. Keeping the facts gone with no question [loses a load](restore-retracts-a-later-load.md). A fix needs a stored answer, and an option of its own.

**Fix.** A restore [merges no histories](../exact-restores.md). It lists the retraction whatever the clocks say, and refuses without `--as-it-was`.

**Test.** tests/cluster/test_standby_clock.py.
