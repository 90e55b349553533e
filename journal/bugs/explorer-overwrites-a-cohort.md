# Enter replaced a saved cohort with a new one of its name

**Found by** a model testing the explorer in a browser.

**How it showed.** The button changed to Replace as the name was typed, and Enter pressed it.

**Cause.** A draft didn't know whether it had begun as that cohort.

**Fix.** It has that cohort's owner, name and steps, and otherwise the page asks first. The first fix kept only a flag, which a colleague's link carried too, as a model testing it found.

**Cost.** None.

**Test.** `test_a_new_cohort_takes_an_old_ones_name_only_after_a_question`, in tests/explorer/test_saved_cohorts.py.
