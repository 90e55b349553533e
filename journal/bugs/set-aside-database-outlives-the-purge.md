# A gateway's half-deleted database outlived `purged`

**Found by** a model checking its record of clients' requests.

**How it showed.** A withdrawn id stayed in `postgres.old`.

**Cause.** The gateway moves such a folder aside, and the purge didn't know of it.

**Fix.** The purge waits for it, and `status` names it. It isn't deleted, since it may have the only copy of analysts' tables.

**Cost.** The operator must delete it.

**Test.** tests/cluster/test_gateway_remains.py.
