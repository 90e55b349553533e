# A cancel could take the transaction's epoch and its cursors with it

**Found by** a model testing the clients.

**How it showed**: After 17 of 160 cancels, every later read and `FETCH` failed with 08006.

**Cause**: A backend that had sent part of a large request closed its socket, and so dropped its pins.

**Fix**: It sends the rest, and then the cancel.

**Cost**: A cancel may wait for that. If the coordinator takes nothing for 10 s, the socket is still closed.

**Test**: `test_cancelled_requests.py`.
