# A function that first ran on a small cohort failed once it had grown

**Found by** a model testing the clients.

**How it showed**: 54000, for the rest of the session.

**Cause**: The kept plan sent the table's rows with the request, as suits a small one, and nothing invalidated it.

**Fix**: A plan that joins facts to own tables is used for one run only.

**Cost**: Such prepared statements are planned at each run.

**Test**: `test_own_tables.py`.
