# A chain of WITH queries doubled the backend's memory at each link

**Found by** a model testing under stress.

**How it showed**: Sixteen links, each reading the one before twice, took over 3 GB for 3,000 facts, past `memory_mib` and
`statement_timeout`.

**Cause**: Every reader got a copy, with no bound on the tree, and planning drew nothing on the gateway's account.

**Fix**: Inlining may grow a statement to 20 times its size and 20,000 nodes more. Past that a `WITH` query is stored. What each
attempt at a logical plan takes is drawn on the account, so deep nesting ends with 53200.

**Cost**: The rows of a query that is stored come to the gateway.

**Test**: `test_awkward_statements.py`.
