# `substr(code, 1, days)` fails for a fact that PostgreSQL would have filtered out

**Found by** random statements: seeds 10011844 and 10017379, on ab4d50c.

**How it showed.** A statement gave 22011, where the ordinary table gave no rows, as a cheaper condition let no fact through.

**Cause.** `substr`, `split_part`, `LIKE` and the date parts count as safe, since only a constant argument was thought to make them fail. So the [fallback](../false-errors.md) pushed their filter too, ahead of the conditions that it kept.

**Fix.** For the fallback, such a call may fail if its length, pattern or unit comes from a column.

**What failed.** My first test passed without the fix: its other condition was safe too, so it narrowed the probe. I did not make these calls unsafe for the first plan, which would keep `dx LIKE prefix || '%'` from serving as a join's key. Written guards, such as `days >= 0 AND`, held before.

**Cost.** None measured. Such a statement now runs in a subtransaction, as those with a division do.

**Test.** `test_an_option_from_a_column_fails_only_where_it_is_used` in tests/cluster/test_finished_by_postgres.py.
