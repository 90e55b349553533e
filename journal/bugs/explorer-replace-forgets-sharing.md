# Replacing a shared cohort left the group's copy as it was

**Found by** a model testing the explorer in a browser.

**How it showed.** The author had 182 people and the group 150, with no hint.

**Cause.** The selector always began at "Only for me".

**Fix.** It begins at the group that has a copy of the cohort. Any namesake with other steps is named beside it.

**Cost.** None.

**Test.** `test_a_shared_cohort_is_replaced_for_the_group_too`, in tests/explorer/test_saved_cohorts.py.
