# A correlated aggregate inside a user's unmarked function streamed its facts

**Found by** a model trying to break the fixes of `random()`.

**How it showed.** `(SELECT pct(count(*), ...) FROM visits WHERE code = c)` failed with 54000 at 5.4 million facts. 0.3.0 had answered.

**Cause.** The fix for samples that are drawn again left to PostgreSQL any rerun query with a volatile function anywhere, and functions are volatile
by default.

**Fix.** If nothing below its aggregates is volatile, the nodes make its groups, and PostgreSQL calls the functions above them. The query gets `OFFSET
0`, so that PostgreSQL still runs it for each outer row.

**Cost.** None.

**Test.** tests/cluster/test_unmarked_functions.py. test_random_draws.py checks that such queries are still drawn again.
