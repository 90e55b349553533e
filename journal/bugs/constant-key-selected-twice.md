# A grouping key that folds to a constant, selected twice, differs from PostgreSQL

**Found by** random statements.

**How it showed.** With `GROUP BY CUBE (coalesce(1, c))` and that expression selected twice, the total's row is (NULL, NULL). An ordinary table gives (NULL, 1). 0.3.1 answers as we do.

**Cause.** PostgreSQL folds the key to a constant, and no subtotal makes a second use of a constant NULL. We already left such statements to it, but tested for a
constant before folding.

**Fix.** The key is folded first.

**Cost.** The gateway makes the subtotals of such a statement.

**Test.** `tests/cluster/test_finished_by_postgres.py`: `test_a_grouping_key_that_folds_to_a_constant_is_selected_twice`.
