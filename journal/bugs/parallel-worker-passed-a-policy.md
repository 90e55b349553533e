# A restricted analyst got hidden rows through a colleague's function in a parallel worker

**Found by** a model following other models' leads.

**How it showed**: Her `SECURITY DEFINER` function turned on `debug_parallel_query`, called a colleague's report, and stored rows
that her policy hides.

**Cause**: The list of callers, by which a wider user's function is refused, is local to the backend. A worker began with none.

**Fix**: That of [the worker's epoch](parallel-worker-read-its-own-epoch.md): nothing but a session's own process reads facts.

**Cost**: None beyond that one's.

**Test**: `test_audited_reads.py` shows that no worker runs the function.
