# Some sums and variances of doubles are rounded on the way

**Found by** a model reading the journal and the manual.

**How it showed.** 1e16, 1 and -1e16 over a `UNION ALL` sum to 0, where the exact sum is 1. One participant's `var_samp` differed
in its last digit.

**Cause.** Where PostgreSQL finishes an aggregate, each group's sum reaches it as one double.

**Open.** Not tried yet.

**Cost.** None.

**Test.** tests/cluster/test_finished_by_postgres.py, expected to fail.
