# A hash of `concat(...)` ignored a cast from text

**Found by** a model testing with public files.

**How it showed.** `md5(concat(('00' || id)::bigint, 'salt'))` drew another sample than on an ordinary table. So did a cast to
`oid`.

**Cause.** Every cast was stepped through as if it were one to text.

**Fix.** Each part is judged by its own type first: an integer is the hashed value, text is taken apart, and anything else is left
to PostgreSQL.

**Cost.** None.

**Test.** `a cast from text in a hash`, in tests/cluster/test_edges_of_sql.py.
