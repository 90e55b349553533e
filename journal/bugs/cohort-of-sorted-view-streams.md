# A cohort's first rows of a sorted view were streamed

**Found by** a model testing the fix of [limit-ignores-sorted-subquery](limit-ignores-sorted-subquery.md), which caused it.

**How it showed.** `SELECT ... FROM (SELECT * FROM visits ORDER BY serial, days) s WHERE pid IN (...) ORDER BY serial LIMIT 5` streamed the facts, and so
failed with 54000 on a large table.

**Cause.** The view's further keys decide the ties, so its sort was kept, and `ShareOrder` can't move a condition with a subquery into the view.

**Fix.** Those keys are appended to the statement's own `ORDER BY`, so the view's sort can be dropped.

**Cost.** If the view doesn't select those keys, the facts are still streamed, as the manual says of what follows a subquery's order.

**Test.** tests/cluster/test_cohort_of_sorted_view.py.
