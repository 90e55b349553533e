# An index on a shared table could hold up the purge for good

**Found by** a model reading the fix for [indexes of shared tables](purge-missed-indexes-of-shares.md).

**How it showed.** After a failed `CREATE UNIQUE INDEX CONCURRENTLY` on a shared table, `status` never said *purged*. Nor did it while an indexed table's
readers overlapped. It named no session.

**Cause.** The rebuild failed on the duplicates each time, and waited only 100 ms for its lock.

**Fix.** An index is dropped if its rebuild fails for a reason of its own, and not of the machine's or another transaction's. After a wait that timed out, the next
try comes only when all who held the table have gone, and waits twice as long. So one idle transaction holds up other readers once, and a chain of them is outlasted.
`status` names the holders.

Ending the readers, as other changes do, would fail statements that have nothing to do with the withdrawal.

**Cost.** New readers of an indexed table wait up to twice as long as its transactions last, and at most a minute. Transactions of over a minute that always overlap
still hold up the purge, as any long one can, until an operator cancels them.

**Test.** `test_an_index_that_cannot_be_rebuilt_is_dropped` and `test_an_index_is_rebuilt_though_its_table_always_has_a_reader` in tests/cluster/test_purged_shares.py.
