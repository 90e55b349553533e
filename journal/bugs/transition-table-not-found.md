# A trigger that joined facts to its transition table failed with XX000

**Found by** a model testing the clients.

**How it showed**: "executor could not find named tuplestore".

**Cause**: The executors that count keys and read supplied rows had no `QueryEnvironment`.

**Fix**: Supplied rows are read with the statement's environment, and the planner counts nothing that reads a transition table at
any depth.

**Cost**: None.

**Test**: `test_own_tables.py`.
