# A gateway that was behind read a shared cohort that had been replaced

**Found by** a model that checked a record of clients' requests.

**How it showed.** While a gateway was paused, a cohort was shared again and a batch was loaded. A statement sent afterwards joined the new facts to the old cohort.

**Cause.** PostgreSQL takes its snapshot before the statement waits for the gateway. The snapshot was replaced only if it had missed a withdrawal.

**Fix.** A statement that reads anything shared waits for the latest serial, even the administrator's, and takes a new snapshot if its own is older. A `REPEATABLE READ` transaction can't, and fails with 40001 if the table has changed.

A `STABLE` function reads under its caller's snapshot, and can't replace it. Failing whenever that is old would also fail any statement during which the table is shared again.
So a statement that calls a user's function notes the latest serial as it starts, waits for that, and renews its own snapshot. The function fails with 40001 only if its table is older than that serial, as while a large one is filled.

**Cost.** The readers of a large table that is shared again wait for its fill, where they used to get the old rows. A statement that calls a user's function which isn't `IMMUTABLE` asks the cluster once, and so needs it even if it reads no facts.

**Test.** `test_a_gateway_that_is_behind_reads_nothing_that_has_been_replaced` and `test_nor_does_a_stable_function` in `tests/cluster/test_lagging_shares.py`.
