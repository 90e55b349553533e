# A cancel while a release was opened unpinned the transaction

**Found by** a model testing the clients.

**How it showed**: After `ROLLBACK TO`, the transaction and its cursors failed with 08P01.

**Cause**: The backend released a pin for each abandoned reply of that type, though a release's reply pins nothing.

**Fix**: That of [the leaked pin](cancel-left-a-pin.md): the coordinator undoes only what the cancelled request took.

**Cost**: None.

**Test**: `test_cancelled_requests.py`.
