# The pivot showed a saved cohort's old steps under its name

**Found by** a model testing the explorer in a browser.

**How it showed.** After Replace, the pivot had 150 people and the cohort 182. Compare listed it twice.

**Cause.** Links copied the draft's steps and its name.

**Fix.** A draft that is saved is linked to by its view's name. Any other has no name.

**Cost.** None.

**Test.** `test_the_pivot_follows_a_cohort_that_is_replaced`, in tests/explorer/test_saved_cohorts.py.
