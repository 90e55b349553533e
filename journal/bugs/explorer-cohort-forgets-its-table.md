# Editing a cohort from another table changed whom it starts with

**Found by** a model testing the explorer in a browser.

**How it showed.** Edit and Replace, with no change, left 20 of 3,584 people.

**Cause.** Only the steps were kept, and the page's table was taken for the cohort's.

**Fix.** Edit opens the cohort's own table. That is read from the view's definition, so cohorts that are already saved have it too.

**Cost.** None.

**Test.** `test_a_cohort_keeps_its_table`, in tests/explorer/test_saved_cohorts.py.
