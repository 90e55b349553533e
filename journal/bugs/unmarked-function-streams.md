# A correlated aggregate inside a user's unmarked function streams its facts

**Found by** a model trying to break the fixes of `random()`.

**How it showed.** `(SELECT pct(count(*), ...) FROM visits WHERE code = c)` failed with 54000 at 5.4 million facts. 0.3.0 had
answered.

**Cause.** The fix for samples that are drawn again leaves to PostgreSQL any rerun query with a volatile function anywhere, and
functions are volatile by default.

**Open.** Not tried yet. The fix stays, since the bug before it gave wrong answers. Only what is volatile below the aggregates
should count. Declaring the function `STABLE` avoids it.

**Cost.** None.

**Test.** tests/cluster/test_unmarked_functions.py, expected to fail.
