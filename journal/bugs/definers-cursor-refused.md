# A cursor that a SECURITY DEFINER function opened failed when its caller fetched

**Found by** a model reviewing the source.

**How it showed**: 42501 at `FETCH ALL`, or at any fetch that joined a saved cohort.

**Cause**: The fallback and the reader of supplied rows start executors later, and PostgreSQL checked rights again as whoever was
fetching.

**Fix**: Supplied rows are checked as the user who started the statement. A cursor that another user fetches from has no fallback.

**Cost**: After a data error in such a cursor, the first error stands.

**Test**: `test_own_tables.py`.
