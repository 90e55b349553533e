# A top by `round(aggregate, (correlated subquery))` gave the wrong groups

**Found by** a model checking the source against other projects' documents.

**How it showed.** The nodes kept the groups with the greatest average, though each was rounded to another scale.

**Cause.** `contain_var_clause` doesn't look into subqueries, so the scale passed for constant.

**Fix.** The later arguments must be free of rows and of volatile functions, as a `LIMIT` must.

**What failed on the way.** The first test passed on 0.3.0 too: its rounding did not change which group came first.

**Cost.** None.

**Test.** `a top by a correlated scale`, in tests/cluster/test_edges_of_sql.py.
