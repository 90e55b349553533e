# Joins to loaded tables, and estimates

## The problem

In 0.3.1 a join to a loaded code map fell to `partial_groups`. With a distinct count, that is a group for each participant and code: 5,327 ms at 3 million
facts, and refused at 11 million. A private copy of the same map took 25 ms, so the machinery existed and the planner didn't choose it.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who picks the side to gather? | A pass that refuses a `Part::Small`, after which the plan is bound again | Turning `Facts` into `Gathered` in place leaves a gathered subquery's operators behind. Keeping the statement's largest table is wrong when that is only in an `IN` |
| By what size? | Rows times the square root of the filter's share | Unfiltered rows would gather a million facts beside ten rows of a 70-million-row hierarchy. Filtered rows trust an even spread too far |
| Do a map's keys repeat? | A request while planning, audited, and checked again at execution. If a load came between, the statement is planned again in its own epoch | A dictionary keeps members that are gone, so it proves nothing. Planning both ways needs steps, which a table with no entity lacks |
| Estimates | Made-up `pg_statistic` rows from the dictionaries, for PostgreSQL's own estimators | The sample that `EXPLAIN` uses would cost a request for every scan |

The losers were reasoned about, and not built.

## Numbers

`experiments/everyday/beside_duckdb.py`, 12 million skewed facts, three one-thread nodes, result cache off, DuckDB 1.5.1 on three threads, in turns. CPU ms, the least and
most of three runs. The machine's load was about 200 on 32 cores, which inflates both sides. Every answer agreed.

| Question | Ours | DuckDB |
|---|---|---|
| People by a level of 200 members | 44 to 3,825 (the first after a start) | 1,576 to 1,878 |
| People by a map of 13,000 codes | 110 to 126 | 3,002 to 3,350 |
| The same through a snowflake | 143 to 156 | 3,049 to 3,536 |
| A top by title, from a vocabulary of 2.4 million | 201 to 321 | 3,171 to 3,883 |
| A full join | 1,327 to 1,482 | 2,746 to 2,949 |
| Contacts by site and day | 509 to 575 | 787 to 856 |
| Star Schema Benchmark as a star, sum of the least | 1,340 | 3,685 |
| The same, flat | 76 | |

| Change | By itself, in single runs |
|---|---|
| Narrowing a vocabulary in a subquery by the facts' keys | from over 4 s to 0.2 s |
| The same where PostgreSQL joins it to a top | from 2.4 million rows at the gateway to 9,000 |
| Not gathering columns that only the filter reads, and sorting unique keys once | question 4.1's backend, from 261 ms to 100 |

## What went wrong

- A cohort that lies between two tables ties them, but the passes learn that late. An existing study lost its plan until `EquatedColumns` followed equalities through any table.
- With real sizes PostgreSQL chose another join, which no longer kept a sorted view's hidden key as the tie-break. `WithTiesBroken` now selects that key.
- Gathering a sorted map lost the order of its `LATERAL` look-ups. Such a map now stays with PostgreSQL. Row order is still no property of the plan.
- With only a count of members, a label that no fact has seemed common, and a fallback ran the side of a join that an ordinary table skips. Short dictionaries are now listed whole.
- The judge of random statements now also tries joins in their written order, since two errors were PostgreSQL's own under that order.
  One difference is left in the last 12,000, and 0.3.1 has it too: seed 11880250837 raises an error from one side of an `INTERSECT ALL` whose answer is empty.
  PostgreSQL orders those sides by its estimates, so the judge now tries each first.

## Left

A star costs 18 times its flat form, and a map 2.5 times a level. The aims were 2 and 1.5. Each statement gathers the rows again, at about 0.6 µs each, and each slice
maps its members again. A flat table also has mini-cubes by those attributes. So a map should be kept on the nodes by its table's version, as saved cohorts are, with each
run's mapping cached, and learned cuboids should be able to have a mapped level as an axis.

Nothing counts a table's participants, so each fact is taken to have its own. TPC-DS was not run again. Three self-joins of grouped results in its manner take 0.1 to 0.5 s.

## Gathering by columns

The backend made a tuple, a record and several sorted copies of each gathered row. It now reads the answer's columns, and keeps one row for each different value of the columns
that are read, with the keys that have it. Keeping gathered rows between statements was not built: with the result cache on, the gateway already keeps those answers.

| CPU ms at 12 million facts, the least of three to five runs under a load of 100 to 250 | Before | After |
|---|---|---|
| The backend, for question 4.2 | 156 | 50 |
| All 13 questions as a star | 1,099 | 683 |
| The same, flat | 163 | 111 |
| DuckDB, as a star | 2,259 | 2,273 |

Each star now beats DuckDB, but together they take six times their flat forms. An index of each map's keys on the nodes, `LookUps`, gained nothing that the noise let show.
What is left is mostly on the nodes: a run has nearly as many part keys as rows, and `CodeSet::TestAll` tests them all before any row is read. Testing only the rows that other filters
leave is the next step. A distinct count through a map still costs three times one by a level, most of it in uniting the sets of 13,000 codes.

## Two small changes, and both aims still missed

| Change | By itself, in CPU ms under a load of 100 to 250 |
|---|---|
| A small table comes in one request, without a trial and a count | Nothing that showed: the 13 stars took 474 to 563 before and 520 to 559 after, in three turns |
| Prefetching the cells of a map's group | Nothing that showed |
| Uniting those cells through a byte for each participant | At 100 million facts, uniting fell from 60% of the samples to 41%. The least totals, 224 and 264 before and 218 and 274 after, don't show it |

At 12 million facts, by the least of five runs, the stars take 496, their flat forms 106 and DuckDB 1,634. Each star beats DuckDB. A distinct count takes 48 through a map and 22 by a level.
At 100 million it takes about 200 through a map, 100 by a scan of a level, and 1 once that level has a cuboid.

No function has 8% of a star's time. A quarter is in the backend and a seventh in the gateway, which together already take nearly twice the flat forms. So testing only the rows that other filters leave
was not built: I put its gain at a tenth. Both aims need maps that stay on the nodes, and cuboids by a mapped level.
