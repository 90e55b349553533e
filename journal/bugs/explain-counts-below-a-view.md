# EXPLAIN counted the facts that a view hides

**Found by** a model listing what the manual admits.

**How it showed.** An analyst who was granted only a view of the large groups learnt each small group's size from `EXPLAIN ANALYZE`, as "Facts Selected". Plain `EXPLAIN` gave an estimate from the table's labels.

**Cause.** Those lines were hidden only from users who have a policy. A view's reader has none.

**Fix.** If a plan reads a column of the facts that the user isn't granted, the scan shows no path or estimate, and `EXPLAIN ANALYZE` fails with 42501.
Hiding only the scan's lines, which was the first idea, leaves the rows, loops and memory that PostgreSQL prints for its own nodes below the view's `HAVING`.
A model testing the fix then read a clinic's size from `rows=`, which came from a sample. None is taken now.

**Cost.** Such a reader can't use `EXPLAIN ANALYZE` on that view.

**Test.** `test_explain_counts_nothing_below_a_view_that_lends_its_rights`, in `tests/cluster/test_policies.py`.
