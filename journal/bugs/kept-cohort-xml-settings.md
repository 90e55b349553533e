# A saved cohort kept XML that was made under another time zone

**Found by** a model testing SQL through the public interfaces.

**How it showed**: A second session got the first one's `xmlelement` of a timestamp.

**Cause**: PostgreSQL counts `XmlExpr` as immutable, and `MayVary` listed only what it knew to vary.

**Fix**: `MayVary` now lists the kinds of node and the types that it allows, and anything else has no key.

**Cost**: Such cohorts are read for each statement.

**Test**: `test_own_tables.py`.
