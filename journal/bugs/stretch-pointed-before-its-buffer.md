# A stretch of a measure was read through a pointer before its buffer

**Found by** a model reading the fix of [wide runs](wide-run-copied-whole.md). It was never released.

**How it showed.** It didn't: every read was inside the buffer. But such a pointer is undefined behaviour.

**Cause.** The pointer was moved back, so that the values that were kept had their old indexes.

**Fix.** It points at the buffer, and readers subtract `Source::ValuesBefore`. A stretch is no longer read ahead, which also pointed outside it.

**Cost.** Not measured. A stretch has just been copied when it is read.

**Test.** None can fail without the fix. tests/cluster/test_wide_runs.py checks the new indexes.
