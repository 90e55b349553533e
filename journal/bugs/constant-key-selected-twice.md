# A grouping key that folds to a constant, selected twice, differs from PostgreSQL

**Found by** random statements.

**How it showed.** With `GROUP BY CUBE (coalesce(1, c))` and that expression selected twice, the total's row is (NULL, NULL). An ordinary table gives (NULL, 1). 0.3.1 answers as we do.

**Cause.** Not traced. PostgreSQL seems to fold the second copy to a constant, and to take only the first for the key.

**Open.** Both columns are the key, so ours is the answer that the standard asks for. But results should be PostgreSQL's.

**Test.** `tests/cluster/test_finished_by_postgres.py`: `test_a_grouping_key_that_folds_to_a_constant_is_selected_twice`, expected to fail.
