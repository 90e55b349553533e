# A restore brought back somebody whose withdrawal had been interrupted and repeated

**Found by** a model testing the operator's tools.

**How it showed.** `withdraw` was killed after the first table. Another was backed up and dropped, and the withdrawal repeated. The restored table had her.

**Cause.** Only ids that other tables gained after the drop counted, and the repeat added none.

**Fix.** An id that surely left every table counts whenever it was listed. The saved table's own list is read whole for that, with those who
left before its creation.

**Cost.** A restore finishes such a withdrawal even if nobody repeated it.

**Test.** `tests/cluster/test_unfinished_removals.py`
