# With one of five nodes down, `restart` stopped the cluster until an operator acted

**Found by** a model testing the operator's tools.

**How it showed.** About one rolling restart in seven exited 0 and left every query failing with 08006.

**Cause.** A node's `/health` asked only for a working disk. So the next node was stopped while the last was still catching up, which left too few for either to.

**Fix.** A node is healthy once its witness has caught up, and `restart`, `wait` and `up` wait for that. `start` waits three seconds and then says so, since the other hosts may come later.
`restart` also refuses to stop a witness without which no read quorum would be left.

**Cost.** `start` takes three seconds for a node that can't yet catch up.

**Test.** `test_rolling_restarts.py`.
