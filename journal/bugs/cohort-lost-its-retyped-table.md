# A cohort stopped following a retyped table

**Found by** a model reading the code while it tested the explorer.

**How it showed.** A cohort was shared from a table with integer ids, which was then made again with text ids and another name. Once any table with the integer entity was created, a withdrawal from the text table left the cohort's rows.

**Cause.** Whether a table [took the place of another](retyped-table-leaves-its-past.md) was worked out anew each time, from there being no table of the old type.

**Fix.** `create` first names those successors among the cohort's tables. Overlooking later tables instead would give the text table the cohorts of those tables too, since a share has no time, and so erase another study's rows.
At first such a name also stood for a later table with any entity, whose withdrawals then deleted the cohort's rows, as a model testing the fix found. It now needs the entity's name, whatever else has had the table's name in between.

**Cost.** None.

**Test.** `test_a_cohort_follows_a_retyped_table_after_its_old_type_returns` in tests/cluster/test_removals_told.py.
