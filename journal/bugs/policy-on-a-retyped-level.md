# A policy showed other rows once its table was made again with a level of another type

**Found by** a model trying another's leads.

**How it showed.** `--where d=2026` on an integer level showed the rows of 1975-07-20, after the table was made again with `d date`.

**Cause.** A policy kept its members as bare integers, and only text was told from the rest.

**Fix.** It records the level's type, and refuses reads while that differs. `integer` and `bigint` count as one. A policy of 0.3.0 gets the type in the commit that drops its table. If 0.3.0 itself dropped the table, nothing says what the type was, so the changelog asks for those policies to be checked.

**Cost.** None.

**Test.** tests/cluster/test_retyped_levels.py.
