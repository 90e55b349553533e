# shellcube.batches read a later epoch than the rest of its statement

**Found by** a model following other models' leads.

**How it showed**: In one row, `epoch()` and `count(*)` were of one epoch, and the batches of the next.

**Cause**: The coordinator pinned the newest version for each listing.

**Fix**: The request names the statement's version, and batches and releases are listed from it. `nodes`, `queries` and `cuboids`
still describe the present, since no epoch decides them.

**Cost**: A field in a message between a gateway's own processes.

**Test**: `test_one_epoch.py`.
