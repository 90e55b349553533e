# A torn line of an audit log swallowed the next record

**Found by** a model checking clients' records against the promises.

**How it showed.** After the log disk had been full, the first record of a `withdraw` was joined to half a line. The gateway's log did the same after a restart.

**Cause.** Commands never looked at the file's end, and the gateway remembered a torn line only in memory.

**Fix.** Each command, and each gateway at its start, ends the last line if it has no end.

**Cost.** None.

**Test.** tests/cluster/test_torn_audit_line.py.
