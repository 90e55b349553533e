# While joins borrowed slices, a paused node held up every statement

**Found by** a model checking recorded histories.

**How it showed.** Plain scans of 9 ms took 1.8 s.

**Cause.** Each borrowed file was asked of a random holder, with no memory of the last, so query threads kept waiting for the paused one.

**Fix.** A process remembers for a minute which nodes have kept a read waiting, and asks them last. A query thread still waits for one hedge
when that is first learned.

**Test.** `AHolderThatKeptOneReadWaitingIsAskedLastByTheNext` in `tests/unit/node/files_test.cc`.
