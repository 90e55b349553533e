# A saved cohort kept dates that JSON_VALUE read under another DateStyle

**Found by** a model following other models' leads.

**How it showed**: A second session got the first one's reading of `01/03/2026`.

**Cause**: `JsonExpr` calls an input function, which neither PostgreSQL nor `MayVary` counted.

**Fix**: `MayVary` now lists the kinds of node and the types that it allows, and anything else has no key.

**Cost**: Such cohorts are read for each statement.

**Test**: `test_own_tables.py`.
