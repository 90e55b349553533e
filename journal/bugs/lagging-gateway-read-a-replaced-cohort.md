# A gateway that was behind read a shared cohort that had been replaced

**Found by** a model that checked a record of clients' requests.

**How it showed.** While a gateway was paused, a cohort was shared again and a batch was loaded. A statement sent afterwards joined the new facts to the old cohort.

**Cause.** PostgreSQL takes its snapshot before the statement waits for the gateway. The snapshot was replaced only if it had missed a withdrawal.

**Fix.** A statement that reads anything shared waits for the latest serial, even the administrator's, and takes a new snapshot if its own is older. A `REPEATABLE READ` transaction can't, and fails with 40001 if the table has changed.

**Cost.** The readers of a large table that is shared again wait for its fill, where they used to get the old rows.

**Still open.** A statement that reads the table only inside a `STABLE` function gets the old rows, if it begins while its gateway is behind. Failing there would also fail any statement during which the table is shared again, since a backend can't tell which came first.
A fix would have every statement that calls a user's function wait for its gateway before it starts.

**Test.** `test_a_gateway_that_is_behind_reads_nothing_that_has_been_replaced` in `tests/cluster/test_lagging_shares.py`. `test_nor_does_a_stable_function` there is expected to fail.
