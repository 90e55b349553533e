# A function that ran outside an executor read two epochs

**Found by** a model testing the clients.

**How it showed**: A function's two counts differed if a load came between them, when it was called from a PL/pgSQL assignment, an
argument of `CALL` or `EXECUTE`, or `COPY FROM`.

**Cause**: Only the executor's hooks made a statement. PostgreSQL evaluates those expressions with no executor, so each query
within the function pinned for itself.

**Fix**: `session/epochs.cc` keeps a stack of scopes: executors, utility statements, calls of procedural functions (deferred
triggers too), and the plans that rules make of one statement. The outermost has the snapshot. A `DO` block or a procedure's body
has none, and there a simple expression that calls a user's function is given an executor, so that `f() - g()` is one statement.
One pin for each of PostgreSQL's active snapshots would not have done, since a volatile function takes a new one for each query.

**Cost**: Such expressions in blocks take an executor's start. Calls of PL/pgSQL functions go through PostgreSQL's wrapper for
hooks.

**Test**: `test_one_epoch.py`.
