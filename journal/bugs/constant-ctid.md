# Every fact had the same `ctid`

**Found by** a model testing the clients.

**How it showed.** The usual checks for duplicate rows found none, with no error.

**Cause.** The scan never set a row's address, and facts have none that lasts.

**Fix.** Reading `ctid` or another system column but `tableoid` fails with 0A000. The manual never offered them.

**Cost.** None.

**Test.** `test_facts_have_no_ctid`, in tests/cluster/test_edges_of_sql.py.
