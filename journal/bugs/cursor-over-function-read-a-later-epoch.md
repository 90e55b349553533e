# A cursor over a function read the epoch of its first FETCH

**Found by** a model testing the clients.

**How it showed**: Of six cursors that were declared together, only the one that named the table gave the facts of that moment.

**Cause**: A cursor pinned at its start only if its own plan had a scan.

**Fix**: A named cursor also pins if its plan calls any function that isn't built in. A nested start no longer makes the outer
statement forget its scan.

**Cost**: Such a cursor holds a version, and needs the cluster to answer, even if its function reads no facts.

**Test**: `test_one_epoch.py`.
