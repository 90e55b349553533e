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

**Fix.** Cursors, fetch sizes, SQL functions and `EXPLAIN ANALYZE` now fall back too. It had seemed that an executor which outlives a `FETCH` can't run in a subtransaction, since its pins would belong to that.
But they belong to the current resource owner, which can stay the portal's. After an error that owner is handed to the subtransaction, and the portal gets a new one and a new executor.
An owner of our own wouldn't do there, because a rewind has no hook.

Rows that have gone no longer make an error final. Their hashes are summed, and the second plan goes on if it begins with the same bag of rows.

**What that broke.** A model testing cursors found that the second plan went by the partitions, functions and search path of the `FETCH`. The first error now stands if it has a table that the first plan lacked, or [its functions may have changed](cursor-took-up-later-definitions.md).
A cursor that had scrolled back kept its error too. Its second plan is now checked as far as the first had come, and then rewound.

**Cost.** A subtransaction for each `FETCH`, and a hash of the first million rows that aren't sent directly.

**Open: past a million facts.** The bound was taken out, and statements ran once each on 20 million facts, on a busy machine.

| Statement | With the bound | Without |
|---|---|---|
| A group past the `LIMIT`, as a `SELECT` | False error | The same, since a `SELECT` may stream only 5 million facts |
| That in `CREATE TABLE AS` | False error, in 0.4 s | No error, in 7.6 s |
| A true error in sorted groups, likewise | 0.3 s | 10.6 s |
| A true error beside `count(DISTINCT id)`, likewise | 0.4 s | 19.5 s |

At that rate a plain division by zero among 1.5 billion facts would take over 20 minutes to show, while the gateway sorted them all on its disk. So the bound was put back.
Carrying errors as values through every kernel and merge would mend this case, though not the side of a join that is never read. That wasn't tried.

A pruned partition [was taken for a later one](cursor-and-its-partitions.md), which is mended.

**Missed errors** are [partly mended](errors-of-unneeded-values.md).

[SQL leaves both open](../what-sql-leaves-open.md).

**Test.** `tests/cluster/test_fallback.py`. One in `test_finished_by_postgres.py` is expected to fail.
