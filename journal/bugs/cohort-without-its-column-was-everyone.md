# A cohort that had lost its column became everyone

**Found by** a model testing the explorer.

**How it showed.** With the page open, a cohort's id column was renamed. The next click showed 1,000 people for 10.

**Cause.** SQL took the subquery's bare name for the outer table's. After a refusal the page also missed a rename, having forgotten its last answer's epoch.

**Fix.** Every column in a step names its table, and that epoch is kept.

**Cost.** None.

**Test.** `test_a_cohort_that_loses_its_column_is_not_everyone` in tests/explorer/test_saved_cohorts.py.
