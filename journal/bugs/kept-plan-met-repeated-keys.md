# A join failed with 40001 once an own table had gained a repeated key

**Found by** a model testing the clients.

**How it showed**: A PL/pgSQL loop that added a second row for a code failed at every retry.

**Cause**: The kept plan relied on unique keys, and was made again only when the snapshot's xmin moved. Planning also counted keys
under the caller's snapshot, which lacks the function's own writes.

**Fix**: A plan that joins facts to own tables is used for one run only. Keys are counted under a fresh snapshot too, if that
differs. `SELECT INTO` now has the fallback, for a write that commits between planning and running.

**Cost**: Such prepared statements are planned at each run.

**Test**: `test_own_tables.py`.
