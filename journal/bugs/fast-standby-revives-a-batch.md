# A standby whose clock was ahead brought back a retracted batch

**Found by** a model testing restores, by reading. Another then reproduced it.

**How it showed.** Both clusters load one batch, and the source retracts it. If the standby's clock was ten minutes ahead, restoring its backup on the source brought the batch back. So it did facts that a condition or a correction had taken.

**Cause.** A removal never reached a batch that was loaded after it. Where neither cluster has restored the other's change, [only their clocks order the two](../forked-histories.md).

**Fix.** Every stored byte is as if the standby had loaded it ten minutes later, [when it must stay](restore-retracts-a-later-load.md). So no rule is right for both. But a backup has the records of every removal that its cluster knew of, which tells these cases from all others with no clock.
`restore` names the batch, and asks for `--doubtful-retractions`, or `--corrected-facts` for a correction.

A load that seems earlier than the removal loses the facts with no question, and the restore says so. That is the usual case, and it errs on the side of keeping them gone.

**Cost.** If a batch was tried and retracted on a standby before its source loaded it, each refresh needs `--doubtful-retractions ignore`. No stored record has a place for the answer.

**Test.** tests/cluster/test_standby_clock.py. The model of forked histories no longer orders loads and removals by their times.
