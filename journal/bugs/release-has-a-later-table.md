# A release of an earlier epoch showed a later table as empty

**Found by** a model testing the operator's tools.

**How it showed.** A count of visits with no labs counted everybody.

**Cause.** No table recorded when it was made.

**Fix.** Each records its first epoch. One made by 0.3.0 is in such a release only if it had a batch by then.

**Cost.** None.

**Test.** `tests/cluster/test_restore_identity.py`: `test_the_cluster_knows_best_of_its_releases`.
