# max_extract_rows didn't bound SELECT DISTINCT

**Found by** a model testing the clients.

**How it showed**: With a limit of 100, `SELECT DISTINCT *` gave every raw row.

**Cause**: Only ungrouped requests looked at the limits.

**Fix**: `max_extract_rows` bounds any scan's groups, and the inputs that are fetched for a user's own function.
`max_streamed_rows` bounds an extract's groups by participant.

**Cost**: A report with more groups than the administrator's limit is now refused. A limited export of groups uses one connection.

**Test**: `test_row_limits.py`.
