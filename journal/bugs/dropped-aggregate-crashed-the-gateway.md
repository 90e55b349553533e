# A statement whose aggregate was just dropped ended every session

**Found by** a model reading the product against PostgreSQL's own documents.

**How it showed**: A statement waited for a lock while another session dropped its aggregate, and then died of SIGSEGV.

**Cause**: `get_func_name` gives NULL for a function that has gone, and that was made into a string view.

**Fix**: Wherever a user's function may be meant, `FunctionName` raises 42883 instead. PostgreSQL's own planner may notice first,
and gives its XX000.

**Cost**: None.

**Test**: `test_awkward_statements.py`.
