# `status` was healthy while only one node could answer for a shard

**Found by** a model testing the core

**How it showed.** After a load with two nodes down, and their return, losing two others stopped queries.

**Cause.** Health counted each file's copies, but a node answers for a shard only if it has all its files.

**Fix.** `under_replicated` and `unavailable` count the live nodes that have the whole shard.

**Cost.** After such a load the cluster is unhealthy until the batch has been sent home.

**Test.** `tests/cluster/test_whole_copies.py`
