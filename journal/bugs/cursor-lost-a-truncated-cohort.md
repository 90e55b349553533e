# An open cursor gave no rows after its own table was truncated

**Found by** a model reading the product against PostgreSQL's own documents.

**How it showed**: `TRUNCATE` or a rewrite between `DECLARE` and `FETCH` succeeded, and the cursor was then empty. PostgreSQL
refuses with 55006.

**Cause**: Nothing had a supplied table open until the first fetch, and PostgreSQL goes by open references.

**Fix**: A scan that has supplied rows opens the statement's own tables as it starts.

**Cost**: None.

**Test**: `test_own_tables.py`.
