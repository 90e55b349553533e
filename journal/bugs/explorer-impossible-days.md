# Days from 100 to 30 gave nobody, in silence

**Found by** a model testing the explorer in a browser.

**How it showed.** The count was 0. Very many days gave PostgreSQL's "date + bigint".

**Cause.** The numbers were not checked.

**Fix.** Both are refused, with the remedy.

**Cost.** None.

**Test.** `test_impossible_days_are_refused`, in tests/explorer/test_exact_figures.py.
