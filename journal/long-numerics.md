# Long numerics on the nodes

## The problem

PostgreSQL evaluated `ln(cost)`, `power(cost - mean, 3)` and `cost / expected` once for each different input. That took up to 16 times DuckDB's CPU, and was refused past
2 million inputs. Plain quotients ran on the nodes, but a deviation worked each one out 19 times. DuckDB uses doubles, and we must give PostgreSQL's digits and scale.

## Choices

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| What do the nodes get? | One operator with a program for a stack, in place of the cases for quotients, powers, absolute values and comparisons | An operator for each function can't take a long argument |
| How is it computed? | In vectors of pairs of doubles. A row whose last digit isn't proven is redone exactly | Integers of 256 bits have no vector division, and no logarithm |
| And a logarithm near a half? | PostgreSQL's isn't correctly rounded there, so the exact path keeps the same working digits | Sending those rows to PostgreSQL would take three scans whenever one of half a million values is near |
| How is it summed? | As ordinary sums of 18-digit pieces, which one accumulator fills together | An exact sum at one large scale would need a wide accumulator for every group |
| A product of two long numbers? | Multiplied out, or else probed. Only if the probe finds too much is each row done exactly | Always the exact path: it takes microseconds a row |

## Numbers

`experiments/everyday/beside_duckdb.py` at 12 million facts, on three cores. CPU ms, the least and most of three runs. The machine's load was 100 to 250 on 32 cores, and the
runs before and after were not taken in turns. DuckDB's were, so the ratios are the better guide. Every answer agreed.

| Question | Before | After | Times DuckDB, before | After |
|---|---|---|---|---|
| `exp(avg(ln(cost)))` | 4,030 to 4,356 | 377 to 380 | 15.6 | 1.9 |
| Deviation of a ratio | 2,400 to 2,617 | 513 to 539 | 9.5 | 1.8 |
| Skewness | 2,363 to 2,911 | 391 to 2,694 (the first after a start) | 4.2 | 0.9 |
| Age from days | 560 to 584 | 429 to 566 | 2.8 | 2.1 |

| Change | By itself |
|---|---|
| The scale of a square as twice the greatest scale, where it had been two more evaluations | the deviation, from 1,130 to 510 |
| Powers of ten by masked products, in place of gathers | nothing that the noise let show |

`avg(cost - expected)` got slower, from 238 to about 500 in single rounds, since it had been four plain sums. DuckDB takes 1,700.

## What went wrong

A choice's condition is an argument of the operator, and the test for NULL looked inside it. So `variance(coalesce(a / b, 0.5))` miscounted its rows until the comparison with
PostgreSQL found it.

## Left

Grouping by a long numeric, and a participant's sum of them, took a probe [until later](compound-values.md). Its `DISTINCT` still does.

## Remembering them

At 100 million facts, each row's digits took about 25 ns, though a cost or a count of days has few values. `decimal::Recall` now keeps results by the one argument that varies. It fills as rows come,
so it raises no error for a value that no fact has. A table computed ahead for the whole range could.

| CPU seconds | Before, the least of two runs in each of two rounds | After, in one round between them | Times DuckDB afterwards, the least of three |
|---|---|---|---|
| `exp(avg(ln(cost)))` | 3.0, 3.1 | 1.7 | 0.86 |
| Age from days | 2.8, 3.1 | 1.1 | 0.93 |
| Deviation of a ratio | 3.2, in one run | unchanged, since two arguments vary | **2.1**, and 1.6 in that one run |

The machine was busy, and DuckDB's logarithms took 1.2 s in one round and 2.3 in another. Arguments that span over 524,288 values gain nothing.

A request repeats a looked-up operand in every limb, product and guard, so `stddev(a / nullif(x::numeric, 0))` passed 48 MiB at 20,000 rows. Such a request is now compiled again with a probe, as 0.3.0 did it.
Sharing terms on the wire would be the cure, here and for zones.
