# A cohort's first rows of a sorted view are streamed

**Found by** a model testing the fix of [limit-ignores-sorted-subquery](limit-ignores-sorted-subquery.md), which caused it.

**How it showed.** `SELECT ... FROM (SELECT * FROM visits ORDER BY serial, days) s WHERE pid IN (...) ORDER BY serial LIMIT 5` streams the facts, and so
fails with 54000 on a large table. `ORDER BY serial, days` on the statement itself should avoid it.

**Cause.** By reading: the view's further keys decide the ties, so its sort is kept, and `ShareOrder` can't move a condition with a subquery into the view.

**Open.** Appending the view's further keys to the statement's `ORDER BY` should mend it, and wasn't tried. The fix that caused it stays, since the bug
before it was a wrong answer.

**Cost.** None.

**Test.** tests/cluster/test_cohort_of_sorted_view.py, expected to fail.
