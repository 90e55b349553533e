# `node remove` waits for an open transaction, for files that will never move

**Found by** a model trying to break the fixes of the operator's tools.

**How it showed.** It waited until the transaction ended, after a release or another table was dropped, or after the gateway's pin
had lapsed. 0.3.0 went on, and could lose the transaction's files.

**Cause.** `HasMoved` wants three copies of every pinned file, but a dropped shard gets no new homes. `CheckPinnedFilesMoved`
doesn't know a version that is gone.

**Fix.** A dropped shard gets heirs from the ring, as a pinned state does. A version or a file that no
node has is not waited for.

**Cost.** A dropped table's files are copied, if a transaction still pins them.

**Test.** tests/cluster/test_removal_past_pins.py.
