# Common expressions, with no table of values

## The problem

An expression that the nodes lacked was [evaluated for each different input](sql-expressions.md). That passes on a sample, and at full size is refused
past 2 million inputs, or sends tens of megabytes to every node. On 400 machines one such statement in three hundred took the p99 to 13.6 s.

We took the cause of that one to be the difference of two averages. It wasn't: in 0.4.1 its average and its comparison each took one request. Its `count()` took
four. Each reader of a long numeric had its own case, and `count`, keys, `lag` and a participant's sums had none. Tuples, joined texts, digests and lists had the same trouble, since
an operand was one term of 64 bits.

## Choices

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| Values past 64 bits | A `Compound` of several terms, in the compiler alone. Keys, sorts and steps already take any number of terms | Wide values in the engine would touch every kernel, merge and stored cube |
| Joined texts as keys | Their parts, once the dictionaries prove that no two choices give one text | A hash of the text needs no proof, but can collide, and can't be read back |
| `count(DISTINCT ...)` of a compound | One more request finds each term's range, and the terms become digits of one integer. Every strategy for distinct values then serves it | Bags of several columns. They would also take doubles, which don't fit |
| Arg-max | The least of such an integer, with the value in its low digits. Past 61 bits, a probe for each further word | A new state of 128 bits, which still wouldn't hold two doubles and a value |
| `mode` and `percentile_disc` of a long numeric | Of its nearest double. A probe then checks that each winning double is only one number's | Bags of several columns, again |
| `bit_or` and its kin | A count for each bit within the range, which groups, participants and windows all have | A new state in each of those three |
| NaN in `x::numeric` | The scalar path knows PostgreSQL's rules, and a retry adds a term that carries it | Leaving it to the probe would let one NaN refuse the statement |
| `LIKE` on a participant's path | An automaton over label codes, run on the packed list | Text on the nodes |

`ln`, `sqrt` and `exp` used to report NaN as an overflow, so one NaN among the facts had the same effect on them. It now passes through.

## Numbers

`experiments/everyday/expressions.py` at 10 million facts, on three one-thread nodes, in turns with DuckDB on three threads. CPU ms, the least and most of three runs.
The machine's load was about 100 on 32 cores. Answers agreed, but for the two casts of doubles, where DuckDB's `numeric` keeps only three decimals.

| Question | Ours | DuckDB |
|---|---|---|
| The difference of each participant's averages | 158 to 237 | 1,323 to 1,415 |
| The same in bands | 116 to 123 | 1,359 to 1,519 |
| Each participant's sum of quotients | 646 to 670 | 1,081 to 1,127 |
| Each participant's highest quotient | **1,700 to 1,723** | 1,341 to 1,476 |
| `round(x::numeric, 1)` as a key | 318 to 389 | 706 to 786 |
| `avg(x::numeric)` | 413 to 437 | 424 to 438 |
| A sum of `decimal(38,10)` | 42 to 49 | 370 to 379 |
| `sign` | 188 to 203 | 306 to 338 |
| `sin` | 556 to 622 | 568 to 585 |
| Distinct pairs | 142 to 268 | 1,117 to 1,212 |
| Distinct joined texts, by region | 1,213 to 1,482 | 4,412 to 5,020 |
| The top of a joined key | 1,351 to 1,506 | 4,912 to 5,445 |
| `= ANY` of three columns | 21 to 29 | 4,260 to 4,723 |
| `md5` of an id and a label | 711 to 744 | 3,557 to 3,767 |
| `bit_or` of 12 bits, by region | **758 to 811** | 178 to 184 |
| Each participant's `bit_or` | 394 to 405 | 964 to 1,163 |
| Arg-max by a numeric | 102 to 107 | 5,856 to 5,963 |
| Arg-max by a double | 818 to 847 | 4,208 to 4,820 |
| The commonest path | 40 to 44 | 931 to 1,018 |
| `LIKE` on paths | 39 to 42 | 960 to 1,037 |

DuckDB was given the same SQL, and its own `arg_max` would be far quicker than an element of a list.

A participant's sum of quotients first took 2,385 to 2,541, since each of its six aggregates worked the quotient out again. One pass now fills them all.
The two in bold have the same fault: a term is evaluated again for each bit, or each limb.

## What went wrong

- The rewrite of `(array_agg(...))[1]` copied its subqueries. The planner knows a refused subquery by its address, so it tried for ever, and took 16 GB. The random statements found it.
- `a > sum / count` compiled `a` as one term before it asked whether that needed a probe. Only a count of evaluated inputs showed it, so `EXPLAIN ANALYZE` now has one.

## Left

- `DISTINCT` of an unrounded long numeric, and `count(DISTINCT ...)` of a tuple with a double, still probe. Bags of several columns, or an exchange, would take them.
- `min`, `max` and a wide arg-max look up one entry for each group, so they stop at 2 million groups.
- A list has at most 64 words: 320 items of 3,000 codes. One participant with more refuses the statement.
- `md5` of a text id needs the labels, which the nodes lack.
