# A restore brought back a batch that the same cluster had retracted

**Found by** a model testing the operator's tools.

**How it showed.** The batch had been loaded twice, with a restore in between. The earlier commit was restored and retracted, and a restore of the later one had its facts.

**Cause.** A retraction reached only commits that were no later by the clock.

**Fix.** [The table, the name and the files decide](../whole-rights.md#withdrawals-and-retractions).

**Cost.** A batch that one cluster retracted doesn't come back there from another cluster that loaded it too.

**Test.** `tests/cluster/test_restore_identity.py`: `test_a_retraction_reaches_a_later_commit_of_its_batch`.
