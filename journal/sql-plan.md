# A typed plan between PostgreSQL and the request

Figures are from 1 million generated rows on three nodes, with the 32-core machine at a load of 40 to 90.

## The problem

Directed statements found eleven kinds of difference from PostgreSQL in 0.2.0. The worst had one root. The flattener
translated PostgreSQL's tree in a single pass, took any entity column for the subquery's own, and copied whatever node it
didn't know. It undid a failed attempt by restoring a copy of itself, and kept its own meanings in
`aggtransno` and `aggdirectargs`. Cohort studies were about to add many forms to it.

## Options

**A scalar language of our own.** PostgreSQL evaluates most functions for us, so each expression would have to be translated
back. We kept its scalar nodes, and made only the leaves and the operators ours. A leaf has to be a `Var`, since
PostgreSQL's walkers reject any node type that they don't know.

**Deciding in one pass which subqueries PostgreSQL keeps.** Whether a subquery is about one participant can be read from the
plan. Whether entity aggregates can express it is known only by lowering it, and a second test of that would drift from
the first. It also changes what came before: an equality with a gathered subquery is a join key, and no longer a tie.

**Refusing, and binding again.** We chose this. A refusal names the smallest part that PostgreSQL could take over, and the next plan
is bound without it. The parts left out only grow, so it ends, and no stage undoes anything. It is still a
retry, and three ways to place joined tables are still tried in turn. The first two options were only thought through.

Entity aggregates became a list in the request, as they are in the cuboid.

## Planning time

Mean µs over 25 statements of each class, each the least of seven runs. Each pair was measured together, and load moves a pair
by more than the difference within it. The new figures include the other hooks that were added since 0.2.0.

| Class | 0.2.0 | First version | 0.2.0 | With the two changes below |
|---|---|---|---|---|
| Drill-down | 28.6 | 37.1 | 43.2 | 43.5 |
| Ad hoc | 33.2 | 41.1 | 47.2 | 46.5 |
| Cohort | 45.2 | 48.4 | 65.6 | 48.1 |
| Across visits | 50.4 | 60.3 | 58.4 | 63.0 |
| Over views | 101.8 | 123.8 | 95.4 | 51.7 |

The first version was measured over 40 statements. Its profile was flat. A plan that only filters the facts now skips the passes,
and searches for subqueries skip the expressions of a query that has none. They weren't measured apart.

## Checking that nothing was lost

In 29 classes of the two workloads, the pushed filters, aggregates, limits and numbers of requests were the same as in 0.2.0. Of 6,575 shapes and random
nestings, none streams that didn't before. The first version lost four of them:

- Dropping an idle `DISTINCT pid, 'a'` turned a row for each participant into facts. A constant key no longer counts.
- Reading the only-tested side of a join was refused at once, though the column was a sort key that nothing needed. It is now refused only if the request reads it.

Of 8,000 statements of the whole grammar, 325 streamed that hadn't, and 44 no longer did. Over half of the 325 have `any_value` with
`ORDER BY`, and about 30 read an outer entity or sample twice, which were the wrong answers. Most others had a sort key that may fail in an aggregate.
Those are now pushed, with the key evaluated beside them, unless the aggregate is a participant's.

## Values that are equal but differ

A list of values kept one of each equal kind, so `18 years` came back as `17 years 11 mons 30 days`. It now keeps every
spelling, and a second look-up maps each to the first that equals it. Only grouping, comparing and `DISTINCT` use that, and only if the list has such values.
This also mended the zero quotient with another scale. A sum of only `-0` was already right in every form that we tried. A participant's average was not.

## False errors

Catching an error from a subquery and going on is unsafe, since its plan holds pins that the aborted subtransaction would release. So a subquery that may fail waits for
a count of the rows that reach it. Guarding every entity aggregate by whether a selected row reads it would cost every cohort an aggregate, so that is done only
after an error.

About 2 random statements in 1,000 still raise an error that PostgreSQL doesn't. Most are in a scan that PostgreSQL's plan never runs, or a
constant that flattening exposes. Running the unpushed plan after an error would settle them, but on a real table it would turn each true error into a refusal to stream. It wasn't built.

## Memory in the backend

| Statement | 0.2.0 | Now | Change |
|---|---|---|---|
| 25 `LIKE` tests joined by `OR`, over a million labels | 3,093 MB, 5.7 s | 42 MB, 2.6 s | a condition keeps a bit for each member |
| 20,000 equalities on one column, joined by `OR` | 3,677 MB, 15.1 s | 55 MB, 0.13 s | sets are merged by halves, outside the arena |
| `SELECT * FROM visits LIMIT 130000` | 498 MB, 8.3 s | 52 MB, 6.8 s | rows come in pieces, by the entity modulo 4,093 |

We expected 20,000 pairs of tests to burden the backend, but it took 73 ms. The nodes paid, so such an `OR` is now one look-up:

| Pairs | Scan on the nodes, 0.2.0, ms | Now |
|---|---|---|
| 16 | 12 | 9 |
| 63 | 28 | 18 |
| 64 | 34 | 3.9 |
| 2,000 | 955 | 14 |
| 20,000 | 16,970 | 37 |

The look-up starts at 64. It would win sooner on these selective pairs, but it decodes each row that passes the columns' own tests, and
dense pairs weren't measured.

## The finer rules of 0.5.0

`logical/ties.cc` proves that a plan is local, and only then drops the equalities of participants:

- A value that may come from several tables, such as `coalesce(a.id, b.id)` or a union's column, ties nothing until those tables are tied to each other.
- A subquery that is tied to several outer tables counts only once they are tied to each other.
- A window or an outer join across participants is computed once, so it must read nothing outside itself.

Entity aggregates evaluate each expression on one scan. Of a self-join's sides, one is scanned and the others are only tested for a match.
So every scan keeps its own identity while it is lowered, and `lower/reads.cc` says which scans and tables a value reads, through look-ups' keys and the bounds of correlated counts.
A key is dropped only if it reads none of its operator's rows. If an aggregate or the request reads any scan but its own, steps take over.

| A refused part | PostgreSQL then |
|---|---|
| A subquery in `FROM` | computes it and supplies its rows, unless they are raw facts |
| A subquery in an expression | runs it once, if it is uncorrelated or an `EXISTS` with one correlation |
| A condition or sort key of drill-through | evaluates it above the scan |
| The whole | tries look-ups in place of flat joins, then gathering the grouped subqueries, then `partial_groups`, then streaming |

`EXPLAIN` shows the last obstacle under `Not Pushed`. The subqueries inside a refused part are then pushed by themselves.

A plan that gathers tables depends on their sizes and on whether their keys repeat, so a prepared one is made again for each run.

In a statement that reads facts, PostgreSQL's own sums, averages, variances and regressions of doubles are replaced by exact ones, in
`plan/exact_aggregates.cc`. Under `partial_groups`, each group's sum reaches them before it is rounded.
