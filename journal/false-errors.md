# Errors in parts that PostgreSQL never runs

## The problem

Of [947,520 random statements](random-statements.md#nearly-a-million), 1,627 raised an error that the ordinary table didn't, and 100 raised another
error. Shrinking the 13 among seeds 0 to 8,999 showed no common place: a subquery whose columns nobody reads, the other side of an empty join, groups
after a `LIMIT`, a constant under `WHERE false`. Three mechanisms already guarded single requests (conditions in order, counts before subqueries, probes),
and these errors mostly came from what lay *outside* the failing request.

## Options

| Option | Why not |
|---|---|
| Mend each place | It would copy PostgreSQL's laziness into our planner, and each new form would need it again |
| Carry errors as values, raised when they are read | Every kernel and merge would gain a third state. Not built |
| An alternative subplan under each scan | It can't see that the scan's result isn't needed. Not built |
| **Undo the statement, and run PostgreSQL's own plan** | Chosen |

The second plan pushes only filters that can't fail, and is costed with the table's true size.

- **The first attempt needs its own executor.** Buffer pins must be released in the subtransaction that took them, so start, run and end all lie inside
  it. An executor that a cursor or `EXPLAIN ANALYZE` will use again kept the first error, until [that was mended](bugs/false-errors-without-fallback.md).
- **Results are held back,** up to 256 kB, since a later branch of a `UNION ALL` may be the one that fails.
- **The second plan is bounded** at a million facts. Otherwise one zero among 1.5 billion would turn an immediate error into hours of streaming. Past
  the bound the first error stands, so a large table can still raise an error that some PostgreSQL plan wouldn't.
- A statement on one table with nothing that can fail skips all this.

## What each step gained

| Step | False or other errors |
|---|---|
| Before | 13 in 9,000 |
| Falling back after an error in execution | 5 in 60,000 |
| Also after one in planning, where constants are folded | Mended four of those five |
| The second plan pushes no filter that reads an uncorrelated subquery | Mended the fifth |

I had guessed that only execution could fail falsely. But pushing also changes which constants the planner folds.
