# A cohort stopped following a retyped table

**Found by** a model reading the code while it tested the explorer.

**How it showed.** A cohort was shared from a table with integer ids, which was then made again with text ids and another name. Once any table with the integer entity was created, a withdrawal from the text table left the cohort's rows.

**Cause.** Whether a table [took the place of another](retyped-table-leaves-its-past.md) was worked out anew each time, from there being no table of the old type.

**Fix.** `create` first names those successors among the cohort's tables. Overlooking later tables instead would give the text table the cohorts of those tables too, since a share has no time, and so erase another study's rows.
At first such a name also stood for a later table with any entity, whose withdrawals then deleted the cohort's rows, as a model testing the fix found. It now needs the entity's name, whatever else has had the table's name in between.
That in turn took an author's second name for a successor's, once its table had been retyped, and a withdrawal missed the cohort. A name now counts as the author's if its first table had the cohort's type of id.

**Cost.** None.

**Still open.** Nothing stores who chose a name, and the records of dropped tables are no full history: a later one can replace an earlier. So the withdrawal still misses the cohort if those tables never had facts,
which the plain rule by names got right. The fix stays, since the first bug needs fewer steps. A field that marks successors would end it, but changes the state's format.

**Test.** `test_a_cohort_follows_a_retyped_table_after_its_old_type_returns` and the test after it, in tests/cluster/test_removals_told.py.
