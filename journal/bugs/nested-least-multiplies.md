# `LEAST`, `NULLIF` and `COALESCE` nested 8 to 10 deep are refused

**Found by** a model stressing the limits.

**How it showed.** They failed with 54000 or 53200, after the backend took twice the memory that it may have.

**Cause.** compile/values.cc compiles the first argument again for each use, and terms share nothing on the wire.

**Open.** Not tried yet.

**Cost.** None.

**Test.** `nested LEAST`, in tests/cluster/test_edges_of_sql.py, expected to fail.
