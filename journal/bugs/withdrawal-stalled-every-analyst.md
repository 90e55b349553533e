# A withdrawal from a large shared table stopped every analyst

**Found by** a model testing rights and sharing.

**How it showed.** With a shared cohort of 15 million ids, a withdrawal made a count of an unrelated table wait 22 s. With four such cohorts it failed with 08006, and `withdraw` exited with 1.

**Cause.** Every analyst's statement waits for the serial of the rights. After a withdrawal the gateway showed that only in the transaction that refilled the tables, on the one thread that also applies revocations.

**Fix.** The serial is shown at once, with a list of the tables that are behind. Only their readers wait. Each fill has its own thread and transaction, which the gateway's main thread commits, or abandons if the share has changed.
`withdraw` waits for as long as a fill is under way, and nothing counts as purged before. `unshare` no longer deletes the rows in that transaction either.

**Cost.** Up to four more connections and threads. A second withdrawal starts a running fill again.

**Test.** `test_a_fill_holds_up_only_its_own_tables_readers` in `tests/cluster/test_kept_views.py`.
