# In a cohort's step, one fact counted as both facts

**Found by** a model testing the explorer in a browser.

**How it showed.** A compound, and the same compound 0 to 90 days later, gave everyone who ever had it.

**Cause.** `EXISTS` found the first fact itself.

**Fix.** Facts have no ids, so the step counts the nearby facts, and wants one more if the first is among them. Starting at day 1 would have lost two facts on one day.

The first form was refused to analysts who are limited to aggregates. The count is now allowed them wherever the `EXISTS` is.

**Cost.** Such a step counts where it could stop at the first match. Cohorts that are already saved keep their SQL until they are replaced.

**Test.** `test_a_fact_is_not_its_own_second`, in tests/explorer/test_exact_figures.py.
