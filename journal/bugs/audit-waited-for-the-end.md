# A statement that didn't itself read the cluster was audited only if it finished

**Found by** a model testing rights.

**How it showed**: A client read 20,000 rows of a shared cohort, or of a function over facts, and hung up. The log had no line for
that statement or its parameters.

**Cause**: That line was written in `ExecutorFinish`.

**Fix**: It is written before the statement first runs.

**Cost**: A statement that reads the cluster only through a built-in function or view, such as `shellcube.epoch()`, has a second
line, with the epoch. One that fails while it runs has a line before that of its error.

**Test**: `test_audited_reads.py`.
