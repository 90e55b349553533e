# A statement answered where PostgreSQL always raises an error

**Found by** random statements, and a model reading the journal.

**How it showed.** No error came from `(SELECT NULL::integer) + days * 700000000`, from an unread `1 / days` in a stored `WITH` query, or from a participant's
`HAVING count(*) > 0 OR sum(1 / days) > 0`. The answer was the one that any value in that place would give.

**Cause.** The nodes compute only what the answer needs.

**Fix.**

- When a subquery's NULL folds a call away, `compile/arguments.cc` first has the nodes compute the other operands, for the rows that reach them.
- `execute/skipped_values.cc` counts a stored `WITH` query's columns that may fail, and such aggregates of participants under a `HAVING`, in a statement of their own. After an error there, the [fallback](../false-errors.md) decides. The statement's own plan is as before, so it keeps its cubes, and a limit that the count meets is ignored.

**What failed on the way.** The first version counted them anywhere in a statement. That gave a new false error on a large table, for groups that an outer `WHERE` excludes.
Now it looks only where no plan can skip the value: under no join, `LIMIT`, window or `DISTINCT`, and for aggregates under no condition.
A model testing the fix got another false error, from an operand whose guard is written after it. So only the last condition's operands are tried.

**Cost.** One more scan and one more audit record for such a statement. In the first version, on 20 million facts, `count(*)` of a stored `WITH` with an unread quotient went from 5 to 8 ms to 60 to 66 ms, in three runs.

**Open.** Most of the kind remains: those other places, cursors, queries with parameters, and a window's key that nothing reads. In 4,000 random statements the judge excused 30 such errors before the fix, and 30 after.
Many depend on PostgreSQL's plan. To mend the others, a plan's every way of skipping a value would have to be modelled, or large tables would get false errors in place of right answers.

**Test.** `tests/cluster/test_finished_by_postgres.py`. `test_an_error_in_an_unread_column_under_a_join_is_raised` is expected to fail.
