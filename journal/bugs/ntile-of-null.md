# `ntile(column)` was NULL for a partition whose first argument was NULL

**Found by** a model testing with public files.

**How it showed.** It counted 0 tiles where PostgreSQL counts 2.

**Cause.** The nodes read the argument only at a partition's first row.

**Fix.** `ntile` of a number that depends on the facts is left to PostgreSQL.

**Cost.** That form streams its facts.

**Test.** `tiles that begin with NULL`, in tests/cluster/test_edges_of_sql.py.
