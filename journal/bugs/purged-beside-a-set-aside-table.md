# `purged` was true while a shared table that was set aside had the withdrawn

**Found by** a model comparing the manual with its promises.

**How it showed.** The participant's id stayed in the state and in each gateway's files.

**Cause.** Nothing says whose rows such a table has, and `purged` ignored it. Taking it back or sharing it again started no purge either.

**Fix.** Once anybody has been withdrawn, `purged` is false and `status` names the table. Whatever removes or replaces it counts as an erasure.

**What else was weighed.** Searching its values is the guess that [deleted other people's rows](../shared-ids.md).

**Cost.** An upgraded cluster is not purged until those tables are dealt with.

**Test.** `test_it_waits_for_a_shared_table_that_is_set_aside` in tests/cluster/test_purged_means_gone.py.
