# Every replicate of a LATERAL sample was the same

**Found by** a model testing the clients.

**How it showed**: Fifty bootstrap replicates had one mean.

**Cause**: Once pushed, the subquery had no aggregate and nothing volatile, so PostgreSQL pulled it up and ran it once. A rescan
replayed the answer.

**Fix**: A query that may run many times and has a volatile function is left to PostgreSQL, whose plan alone says which parts are
drawn anew. Its filters are still pushed.

**Cost**: Such samples stream their facts, within the limit on streamed rows. A loop of separate statements, or a hash with a salt
for each replicate, stays on the nodes.

**Test**: `test_random_draws.py`.
