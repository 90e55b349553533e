# A gateway that was behind read a shared cohort that had been replaced

**Found by** a model that checked a record of clients' requests.

**How it showed.** While a gateway was paused, a cohort was shared again and a batch was loaded. A statement sent afterwards joined the new facts to the old cohort.

**Cause.** PostgreSQL takes its snapshot before the statement waits for the gateway. The snapshot was replaced only if it had missed a withdrawal.

**Fix.** A statement that reads anything shared waits for the latest serial, even the administrator's, and takes a new snapshot if its own is older.

**Cost.** The readers of a large table that is shared again wait for its fill, where they used to get the old rows.

**What stays.** A `REPEATABLE READ` transaction and a `STABLE` function can't take a new snapshot. They read the shared table that their gateway had when they began.

**Test.** `test_a_gateway_that_is_behind_reads_nothing_that_has_been_replaced` in `tests/cluster/test_lagging_shares.py`.
