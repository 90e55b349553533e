# A participant's `corr` and `regr_r2` were NaN where PostgreSQL gives NULL

**Found by** a model testing with public files.

**How it showed.** One participant with a NaN and a constant other argument made an outer `avg` NaN.

**Cause.** The product of the two spreads was tested for zero, and zero times NaN is NaN.

**Fix.** Each spread is tested by itself.

**Cost.** None.

**Test.** `a correlation with NaN`, in tests/cluster/test_edges_of_sql.py.
