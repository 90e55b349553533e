# A join on `a.n = b.n + 1` tests every pair of a participant's rows

**Found by** a model testing with public files.

**How it showed.** With 200,000 rows of one participant it ran into the timeout.

**Cause.** `Steps::AddKey` takes no key that may fail, and an addition may overflow.

**Open.** Not tried yet.

**Cost.** None.

**Test.** tests/cluster/test_extreme_tables.py, expected to fail.
