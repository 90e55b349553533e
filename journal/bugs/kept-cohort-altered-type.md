# After DROP ATTRIBUTE, a join to a saved cohort gave one group as three

**Found by** a model following other models' leads.

**How it showed**: Three groups printed alike.

**Cause**: `ALTER TYPE` changes values with no write to the table, so the kept list of distinct values was used.

**Fix**: `MayVary` now lists the kinds of node and the types that it allows, and anything else has no key. Built-in types and
enums are allowed, with their arrays and domains.

**Cost**: A cohort's query that names a composite column is read for each statement.

**Test**: `test_own_tables.py`.
