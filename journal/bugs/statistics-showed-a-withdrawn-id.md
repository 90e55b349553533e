# A gateway that was behind showed a withdrawn id in `pg_stats`

**Found by** a model testing shared tables and rights.

**How it showed.** A gateway was paused during a `withdraw`. For a second after it resumed, a shared table's statistics had the id, though the table didn't.

**Cause.** Only a plan that named a shared table waited for the gateway to fill it.

**Fix.** A plan that reads statistics waits for every shared table that its user may read, as if it named them.

**Cost.** For such a user, `pg_stats` can wait or fail as those tables do.

**Test.** `test_statistics_wait_for_a_gateway_that_is_behind` in tests/cluster/test_lagging_shares.py.
