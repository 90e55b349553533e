# A quotient by a joined numeric average is refused past 2 million inputs

**Found by** a model timing [arithmetic on the nodes](../across-participants.md).

**How it showed.** `avg(cost / expected)` and `power(cost - expected, 2)` are refused, though their answers are small.

**Cause.** The nodes have no division or power of such long numerics, so PostgreSQL must compute each different input.

**Open.** A cast to `double precision` keeps the statement on the nodes.

**Cost.** None.

**Test.** tests/cluster/test_quotients_of_averages.py, expected to fail.
