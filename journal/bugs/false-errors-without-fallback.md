# A statement can raise an error for a value that PostgreSQL would never compute

**Found by** a model reading the journal and the manual.

**How it showed.** A cursor with `LIMIT 1` fails for a division by zero in a later group.

**Cause.** The nodes compute every group. Running PostgreSQL's own plan instead hides that, but not in cursors or past a million
facts: see [false-errors](../false-errors.md).

It also goes the other way. A statement answers where PostgreSQL raises an error for a value that can't change the answer, such as an unread column of a
stored `WITH` query.

Random seed 501410 fails with 23514 in the fallback too, for a subquery that no outer row needs. That depends on the join's order: PostgreSQL
raises the same error for an ordinary table without statistics. Seed 502687 differs only by PostgreSQL's rounding of `-0.5 + 0.5/3 + 1/3`: ours is
the doubles' exact sum.

Seeds 44140955820 and 44140960774 fail likewise, in a lateral subquery and a `WITH` query that the ordinary table's plans never reach.

**Open.** Two ways were studied, and neither was built. A cursor's executor outlives each `FETCH`, so it can't be run inside a subtransaction and
then replaced: its pins and files belong to that subtransaction. Past a million facts, the fallback would turn a true error into hours of streaming. What would mend both is to carry
errors as values through every kernel and merge. The missed errors would need the nodes to compute all that some plan of PostgreSQL's does.

**Cost.** None.

**Test.** Three in tests/cluster/test_finished_by_postgres.py, expected to fail.
