# Random statements against an ordinary table

## The problem

0.2.0 passed its random comparisons, and directed tests then found eleven kinds of difference from
PostgreSQL. Its grammars were string patterns without scope, so no subquery read an outer column in an
unplanned place. They had no WITH, collations, domains or writes, and they guarded every division,
because there was no way to judge an error or a tie. `tests/random_sql` is the answer.

## The judge

A table has 72 facts, so PostgreSQL can be asked a disputed statement again 135 times: under seven
planner settings, and with each fact stored first and last once. An answer must have every property (a
row, a cell, a count, a place in the order) on which all those runs agree. An error of ours must appear
in one of them. A missing error is excused only if a second spelling, in which each failing operation
gives a stand-in, has our answer with two different stand-ins.

Of 12,000 statements at `bb346fe`, 2.4% needed an excuse: 159 errors that PostgreSQL can raise too, 70
failing values that weren't needed, and 61 answers that vary. 0.6% were ill-formed.

What earlier versions reported wrongly. The counts above were taken before the fourth was mended.

| Report | Cause | Mend |
|---|---|---|
| Another SQLSTATE, when both sides fail | A stand-in settled a test before our error's operand was reached | Also try each statement that is one shrinking step smaller |
| A false error under `LIMIT 1` | Turning sorts off left incremental sorts on | More planner switches, and all orders for errors too |
| Another order of `1 mon -65 days` and an equal interval | Ties between groups don't move with the facts' order | Places compare numbers and intervals by value |
| 0 for -0, or `a1` for `A1`, in groups that hold both | The judge asked for each value at least as often as in every run. But groups choose by themselves, and 72 orders don't try every combination | Only a count that is the same in every run binds |
| A missing 21000 | PostgreSQL 18 itself raises it for `SELECT max(c) ... FETCH FIRST 30 ROWS WITH TIES` | Not generated |

One weakness remains. Where a hash table of an earlier step decides which of several equal values is
shown, all of PostgreSQL's runs can agree on a choice that is still open. One report in those 12,000
looked like that, and two in 5,000 at `33bf13f`. Such a report's rows differ only in how equal values print.

## The generator

Each statement draws a few of 22 features and uses them densely. Share of statements that stream no facts,
of those that read any:

| Version | On | Share |
|---|---|---|
| Any shape, drawn freely | 0.2.0 | 50% |
| Shapes mostly from `docs/reference/sql.md`, and 10 to 15% of statements free to stray | 0.2.0 | 68% |
| Fewer subqueries as values, and more of them uncorrelated | 0.2.0 | 78% |
| Final | `bb346fe`, which streams aggregates with `ORDER BY` | 76% |

I guessed that independent features would meet often enough. They didn't. An outer column taken for the
subquery's own was not found in 10,000 and then 15,000 statements, and once in 20,000. An outer key
under `ROLLUP` was found in early versions and then lost. Giving 15% of statements one of five fixed
sets of features did not bring it back: in the statements that I read, nesting and outer aggregates hid
the wrong value. Making those statements shallow, and selecting a lateral subquery's columns plainly, did.

## What it finds in 0.2.0

Seeds count from 0, so a seed is also the number of statements before the find. Each is the lowest that I
saw and replayed. The searches skipped statements that couldn't be of the kind, and an earlier one may exist.

```sh
SHELLCUBE_BIN=PREFIX/bin PYTHONPATH=tests python -m random_sql --seeds 21 30 92 266 285 494 4537
```

| Kind | Seed | Shrunk to |
|---|---|---|
| An aggregate's `ORDER BY` is dropped | 21 | `any_value(big ORDER BY big DESC NULLS LAST)` |
| Writing one's own table gives XX000 | 30 | `DELETE FROM mine USING (... GROUP BY pid)` |
| A domain's check is dropped | 92 | `count(region::short)` |
| Equal intervals are merged | 266 | `min(make_interval(...)) ... GROUP BY seen` |
| An infinite date in `EXISTS` gives 22003 | 285 | `'infinity' BETWEEN born AND born + interval '1 month'` |
| A recursive query's inner `WITH` is inlined | 462 | that `WITH`, joined to itself |
| An outer key isn't NULL in subtotals | 494 | `LATERAL (SELECT low FROM facts GROUP BY ROLLUP (low))` |
| Two volatile subqueries become one | 539 | `(SELECT random()) = (SELECT random())` |
| Infinite dates are subtracted | 612 | `sum(CASE ... 'infinity' ... END - ended)` |
| A materialized sample is drawn twice | 1,732 | `sample EXCEPT ALL sample` |
| A `CASE` arm that no fact takes is evaluated | 1,894 | `CASE WHEN ... THEN (SELECT lab FROM facts)` |
| A quotient's zero shows another scale | 2,196 | `SELECT DISTINCT cost / nullif(rate, 0), born` |
| Case-blind labels are merged | 2,258 | `SELECT DISTINCT born, dx COLLATE blind` |
| An outer column is taken for the subquery's own | 4,537 | `a.pid IN (SELECT a.pid FROM ... WHERE smoker)` |
| Facts that an outer filter excludes raise an error | 49,578 | `(SELECT pid, sum(...) ... GROUP BY pid) WHERE pid IS NULL` |

Two were not found. `MATERIALIZED` as a fence against a failing cast didn't come up in 40,000 seeds,
though the judge reports it when given such a statement. And I couldn't make 0.2.0 give 0 for a `sum` of
only -0, by seed or by writing statements.

It also found kinds that no directed test had: "wrong varnullingrels" for grouping sets above a cohort, a false
40001 for a joined table, and errors from parts that PostgreSQL never runs. Seed 1,732 differs only when its two samples do.

## Speed

With four connections on a 32-core machine whose load was 70, 12,000 statements ran at 75 a second,
including the shrinking of 53. The 3,000 of the test took 29 to 52 s.

## Nearly a million

398 one-core machines each ran 2,520 statements on a cluster and facts of their own (40032e0; first seeds 50,000 times 700,010 to 700,409, all six
strategies). 376 had finished when they were given back, which is 947,520 statements, and the rest were part way. No member crashed. 1,945 differed:

| Verdict | Count | What they were |
|---|---|---|
| Wrong answer | 6 | **Two real faults, both mended.** A `DISTINCT` or `GROUP BY` key from a joined table was dropped when nothing above read it, so its repeated matches went unchecked. And the backend's own sort compared numerics of different scales, from a pass for each joined row |
| Wrong answer | 184 | Judged by reading, and about a third after shrinking. Most show another of equal values: -0, a scale, a case-blind letter or an interval, or something computed from it. About 35 have an outer query's column as a key of a `ROLLUP` under `DISTINCT` or `ORDER BY`. There the ordinary table's plan takes it for a constant, though the subtotal has NULL, and ours is the answer that the SQL asks for |
| False error | 1,627 | Nearly all data errors in a part that PostgreSQL's plan skips. Seven are 0A000 and six 40001, in the first 311 machines. Not examined further |
| Other error, missed error | 100, 11 | Not examined |
| Other columns | 17 | The two that were read lose a numeric's type modifier through a `CASE` that folds |

The 3,000 seeds of the tests had passed with both faults present: each showed three times in a million. The judge should learn the two kinds of
false alarm, since they outnumber the real ones thirty to one.

### The rest of them

The judge now knows both kinds. It excuses another spelling of an equal value only if PostgreSQL shows both spellings in one column, for the statement
or for one that is a step or two smaller: comparing by value alone would have hidden 0.2.0's wrong scales. For an outer key it asks again, with the key
passed through a function that also takes a local column. Of 13 such reports in 60,000 new statements, it now excuses 11. The other two differ only in a scale.

With the [fallback](false-errors.md) in place I replayed 156 of the million's seeds: every missed error, other error, other column, 0A000 and 40001, and 15 of the
21000s. Apart from the missed errors, 144 now agree or are excused, and one still loses a type modifier, where the `coalesce` folds only once a subquery is merged. The 11 missed errors were of three kinds:

| Count | Cause | Mend |
|---|---|---|
| 3 | **A real fault.** `sum((big + big)::numeric)` was regrouped as two sums, so the bigint never overflowed | The cast stops the regrouping |
| 2 | **A real fault.** A joined row whose key fails was merged with one whose key is NULL, and counted with it | Failing rows are a group of their own |
| 6 | `NULL + (days * 70000000)`, where the NULL is a subquery's or a domain's. It is folded to NULL without the product, as PostgreSQL does with a literal NULL | None: the value isn't needed |

## Study forms

The feature `studies` draws any window, outer join, limit, set operation or series that keeps to one participant. Run on the first version of the steps, for over 40,000
statements, it found three faults, all mended since: a subquery's table that was tied to nothing was taken to be the outer row's participant's; a test of a step's result missed negative values;
and `count(DISTINCT (pid, x))` within a participant gave 08P01.

A few false errors remain. Two came in the first 4,000 statements on the mended steps, both from one side of a join or an `INTERSECT` that the ordinary table's plans never read. The
[fallback](false-errors.md) raised them too, so they are errors of a plan that PostgreSQL chose, which without statistics isn't always the ordinary table's.

## On 0.3.0

233e1a0 ran 80,000 statements from four fresh seeds, with every strategy, small pieces, and steps forced for a third. Nine differed, and nine others timed out and so were not judged.
The million was not repeated on this build.

| Count | Difference | Verdict |
|---|---|---|
| 3 | A group's key is another spelling of the same value, such as `1.00` for `1.0`. Two also have a sum of doubles that PostgreSQL rounds otherwise | False alarms. For the two numeric keys, the facts were checked to have both spellings in that group |
| 3 | No error, where PostgreSQL raises one for a value that the answer doesn't need: an unread sum, a join's pair after `DISTINCT` had its row, and a group past the `LIMIT` | Left |
| 1 | No error for a failing expression over a joined `VALUES` row (seed 24790714425) | Not examined |
| 2 | An error from a join's side whose other side is empty (seeds 24790707922 and 24790712860) | Left. PostgreSQL's plan for the ordinary table never reads that side |

## 0.3.1

250,000 statements ran, with every strategy and small pieces, on a busy machine. That is a quarter of the million that a release should have, and only 5,000 more ran on the last commit, 89b680f. Those all agreed, one after a longer time-out.
No member crashed. Every difference was read, after shrinking.

| Verdict | ab4d50c, seeds from 12,000,000 and, with `--churn`, 14,000,000 | 600860d, seeds from 20,000,000 | What they were |
|---|---|---|---|
| Statements | 125,000, of which 50,000 with `--churn` | 125,000 | |
| Wrong answer | 2 | 6 | Seven show another of equal values (-0, an interval, a case-blind letter), or something computed from it. In seed 20119845 PostgreSQL lets a subtotal's NULL pass `HAVING key IS NOT DISTINCT FROM '1 mon'`, and ours is right |
| False error | 9 | 4 | By reading, each comes from a part that PostgreSQL's plan never runs, such as the other side of an empty join: [still open](bugs/false-errors-without-fallback.md). The ordinary table raised three of them under other costs |
| Missed error | 0 | 4 | A value that the answer doesn't need, as beside a subquery that gives NULL |
| Timed out | 109, at 20 s | 0, at 300 s | With 240 s, on 600860d, all 109 agreed or were excused |

Other runs were stopped part way, and are not counted. One of them found two false errors: [one of `substr`](bugs/option-from-a-column.md), and [one of long lists](bugs/long-lists-drop-the-connection.md). Its seed 10021955 differs because PostgreSQL
leaves an outer query's key out of a `DISTINCT`, in both plans. Another was held up by series from `-infinity`, which never end on the ordinary table either.

## 0.4.0

215,000 statements ran from fresh seeds, with every strategy and small pieces, under a load of 100 to 300. After the first 45,000, steps were forced for a third. 33 differed.

| Verdict | 303365d1 | With bundles and semi joins | 03450254's SQL changes | 084d55e3 | That with 88ee0076's fix |
|---|---|---|---|---|---|
| Statements | 45,000 | 40,000 | 40,000 | 70,000 | 20,000 |
| **A real fault, since mended** | 1 | 1 | 0 | 2 | 0 |
| Another of equal values: a scale, -0, an interval or a case-blind letter | 3 | 0 | 2 | 1 | 0 |
| A false error, by reading from a part that PostgreSQL's plan never runs: [still open](bugs/false-errors-without-fallback.md) | 1 | 5 | 3 | 2 | 0 |
| Timed out, at 90 s, or for two at 20 | 3 | 3 | 0 | 5 | 1 |

| Seed | Fault |
|---|---|
| 2765701170 | `regr_avgy` and its kin only tested their other argument for NULL, and so missed its errors |
| 11834806436 | A pruned top with the sum of a long numeric failed with 08P01. The sum was left to an accumulator that a census doesn't run |
| 12636408084, 35575900580 | Nested functions of times in a zone passed the limit of 80 levels. Only an expression's parts were measured, and those functions are compiled without them |

One time-out fetched 2,332 exchanged rows two at a time, as `piece_values = 20` asks. The others were not replayed. They have nested correlated subqueries, for which PostgreSQL makes requests for each row.

One more run isn't counted. It found within 20 statements that the new `semi_joins` pass crashed on a join with no condition, which 120 directed tests had missed.

Seed 33329362043 took 3.0 to 3.7 s in `Australia/Lord_Howe`. Each conversion did repeat the zone's table, and the backend moved the rest of the request after each `send`. Mending the second and counting
the tables in an expression's size gave 2.2 to 2.6 s. Measuring the whole expression too gave 0.5 s, in one run.

## 0.4.1

The judge no longer excuses an error by forcing a side of an `INTERSECT`, since that ran another statement. The other excuses run the same statement on the same rows: each table in turn is made to seem large, under every plan.

`--rows 400000` makes a table with several fragments and with mini-cubes. Statements that PostgreSQL expects to be costly are left out there, which is 42%. Of the rest, 3% were read from a cube.

150,000 statements ran on 72 facts, from fresh seeds, with every strategy and small pieces, under a load of 60 to 190. Another 3,485 ran on the large table.

| Verdict | 85e4d15b | With most of the planner's later fixes | With nearly all | Large, on 85e4d15b |
|---|---|---|---|---|
| First seed | 49889050000 | 16508400000 | 48392850000 | 0 |
| Another of equal values, or something computed from it, by reading | 1 | 4 | 0 | 2 |
| A false error, by reading from a part that the ordinary table's plans skip | 4 | 3 | 1 | 0 |
| 53200, for a join of all facts with all | 0 | 0 | 0 | 1 |
| A missed error. The one that was shrunk is an unread column of a stored `WITH` | 1 | 0 | 3 | 0 |
| Timed out, at 20, 20, 10 and 15 s | 6 | 4 | 41 | 14 |

Five time-outs were replayed with 300 s, 0.4.0's 44329802969 among them. Four gave the right answer. 49889053320 timed out again: it has three correlated subqueries inside each other, each with a request for each outer row.
0.4.0's false error, 33329359854, is one that the ordinary table raises under some plan.

### The rest of the 200,000

78,000 more ran from fresh seeds, with every strategy, on three connections. Without the 1,272 that were left out as too costly for the large table, that is 76,728. No member crashed.

| Verdict | 280d9363 | Large, on 280d9363 | With the first fixes of orders and missed errors |
|---|---|---|---|
| Statements | 50,000 | 3,000 | 25,000 |
| First seed | 16072850000 | 23216800000 | 1834250000 |
| Another of equal values: a scale from an `INTERSECT`, and -0 | 2 | 0 | 0 |
| PostgreSQL takes a key of a `ROLLUP` for a constant, and misorders its subtotals (16072899113) | 1 | 0 | 0 |
| A false error, by reading from a side of a join or an `INTERSECT` whose other side is empty (16072869865, 16072876195, 1834250852) | 2 | 0 | 1 |
| A missed error: an unread window's key (23216802395), and by reading an operand beside an outer join's NULL (1834262092) | 0 | 1 | 1 |
| 53200 for a huge join under forced exchanges, where PostgreSQL raises 22003 (23216801553) | 0 | 1 | 0 |
| Timed out, at 20 s | 3 | 8 | 3 |

None of these was mended, and the time-outs were not replayed. The [false](bugs/false-errors-without-fallback.md) and [missed](bugs/errors-of-unneeded-values.md) errors are of the kinds that are open.
The earlier runs' false and missed errors couldn't be replayed, since their seeds weren't kept.

49889053320 is still slow, but it can be cancelled: a `statement_timeout` of 3 s ended it after 3.005 s.

Meanwhile a model that read the code found [three](bugs/median-guides-the-next-aggregate.md) [wrong](bugs/filtered-level-taken-for-a-level.md) [answers](bugs/recoded-column-taken-for-a-match.md) in 280d9363, and none of these statements showed any of them.

## 0.5.0

| Found by | Fault, since mended |
|---|---|
| Seeds 22182919751 and 22182943384 | **A wrong answer.** A participant's or exchanged group's long numeric was NULL in any further arithmetic, if it showed more decimals than its limbs hold. Those are zeros, as in `sum((a / 4) * (n / 5.0))`. The look-up of each limb's scale had no entry for them. No release has this |
| Statements aimed at that kind | **Wrong digits,** as in 0.4.1. A participant's `stddev` was rounded to 100 decimals, though PostgreSQL's may have more |
| Statements written by hand | [An endless recursion](sorted-joins.md#what-went-wrong) under `EXISTS` or an outer `LIMIT` never answered |

The first showed twice in 50,000 statements. A throw-away grammar that computes a long numeric in one step and uses it in the next showed it over a dozen times in 500.
So narrow grammars are worth writing for each new form of value. Others were aimed at what 72 facts can't reach, since a node sorts a join's rows only if each has over 12 candidates.
On 1,500 to 300,000 skewed facts, with and without forced exchanges, they found nothing more. Their differences were all of equal values, of a double's rounding, or an unneeded `infinity - infinity`.

| Aimed at | Statements |
|---|---|
| Bounds, nearest rows and totals over sorted joins | 3,900, of which 500 with a node down |
| Windows split by ranges | 440 |
| Nested arithmetic and maths | 7,000 |
| Long numerics from an earlier step, after the mend | over 1,200 |
| Texts, intervals, arrays and times from an earlier step | 1,500 |
| Each participant's lists and paths | 1,200 |

### Can the tests' seeds fail by chance?

Which of equal values is shown, and which of two errors comes first, changes with the replies' order and from one fresh cluster to the next. That is how seed 50382 once failed `test_random_churn`.
Of the tests' 4,200 seeds, about 530 fail, draw at random or have an answer that varies in PostgreSQL. Each of those ran 20 times on four clusters, with churn for that test's, and then on twelve more of 3 to 7 nodes.
About 30 changed between the same outcome and an excused one. None differed, and the slowest took 14 s of its 300, under a load of 300. The large table's 400 seeds gave the same verdicts on four clusters.
Composed statements leave no tie open, and are compared as bags.

### The counts

265,000 statements ran from fresh seeds, with every strategy and small pieces, under a load of 200 to 450. No member crashed. **Only 55,000 ran after the planner's last change, where the aim was 200,000.**
That change, 770e0c8b, is eight lines, and 110,000 ran just before it. Later ones are to the tracing of ids.

| Verdict | c4178141 | With the three mends | 0105d503 | 770e0c8b |
|---|---|---|---|---|
| Statements | 50,000 | 50,000 | 110,000 | 55,000 |
| **A real fault, since mended** | 2 | 0 | 0 | 0 |
| Another of equal values, or something computed from it: a scale, -0 or a case-blind letter | 0 | 1 | 3 | 2 |
| `DISTINCT` averages of doubles, which PostgreSQL's rounding tells apart (17949850141) | 0 | 0 | 0 | 1 |
| PostgreSQL leaves a key out of a sort, after the same column under another collation (36310907429) | 0 | 0 | 1 | 0 |
| A false error, by reading from a part that PostgreSQL's plan never runs: [still open](bugs/false-errors-without-fallback.md) | 2 | 1 | 1 | 2 |
| A refusal (49698953176) | 0 | 0 | 0 | 1 |
| Timed out, at 20, 20, 15 and 15 s | 19 | 10 | 65 | 28 |

The refusal is of `sum(least(read - began, interval '1 mon'))` in `Europe/Berlin`, where one time has a zone and the other has none. Its request passes 48 MiB, probably since each use of the conversion repeats the zone's table. 0.4.1 refuses it too, and it is left.

The first column's time-outs were replayed with 100 s: 18 agreed, and 22182939567 timed out again. The others were not replayed. A trial of 4,500 more isn't counted, since its output wasn't kept. Four of those differed, perhaps by time-outs.

On c4178141, 7,000 composed statements all agreed: 2,000 rare ones, 3,000 deep ones, and 2,000 with a node down. Neither generator found the fault that 770e0c8b mends.
