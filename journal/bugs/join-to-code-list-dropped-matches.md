# A join to a code list dropped its matches

**Found by** a model replaying a random statement whose difference had never been examined.

**How it showed**: A join on a pattern gave no group for a row of the list, and no error, if the condition would fail for another
row, even in a `CASE` arm that it never took.

**Cause**: `Steps::TestsForEachRow` ran the compiler with probes turned off, inside `Succeeds`. The error left by `longjmp`, so
probes stayed off, and a placeholder went into the request.

**Fix**: Each row's condition is folded under `Succeeds` first, and compiled outside it. No other caller goes on with a compiler
after an error inside it. The compiler now refuses to send any request for which a probe was skipped.

**Cost**: None.

**Test**: `test_awkward_statements.py`.
