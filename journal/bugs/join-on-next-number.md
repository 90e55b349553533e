# A join on `a.n = b.n + 1` tested every pair of a participant's rows

**Found by** a model testing with public files.

**How it showed.** With 200,000 rows of one participant it ran into the timeout.

**Cause.** `Steps::AddKey` took no key that may fail, and an addition may overflow.

**Fix.** Such a key is taken if it needs no probe. If any row then fails, the request is compiled again, and tests each pair as before.

**Cost.** A statement whose key fails only in a row with no partner is sent up to five times.

**Test.** `test_a_join_to_the_next_number_ends` in tests/cluster/test_extreme_tables.py.
