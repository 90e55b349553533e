# A parallel worker read an epoch of its own, unaudited

**Found by** a model testing rights.

**How it showed**: With `max_parallel_workers_per_gather` set, one statement counted both 100 and 200 facts through a `PARALLEL
SAFE` function, and the audit log had no line for the workers' reads.

**Cause**: Workers were forbidden only to a query that itself named a fact table. A worker has none of the session's state, and no
client to audit.

**Fix**: No query is planned with workers, and a process with no client can't connect to the coordinator.

**Cost**: Queries over analysts' own tables can't use workers either. That was already the default.

**Test**: `test_audited_reads.py`.
