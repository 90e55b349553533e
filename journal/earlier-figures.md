# Figures from before the tiled runs

These were measured on the earlier run format and scan, on busy machines, and have not been repeated. The manual gave them up to 0.3.1.

## Policies

Median times with the result cache off, for 10 million
facts of a million participants, on three nodes of one busy 32-core machine:

| Query | Two regions, by hand | By policy | The 90% who consent, by hand | By policy |
|---|---|---|---|---|
| Sums by year | 2.6 ms | 2.8 ms | 77 ms | 23 ms |
| Distinct participants by diagnosis | 5.0 ms | 5.1 ms | 100 ms | 30 ms |
| A cohort | 4.5 ms | 4.4 ms | 29 ms | 26 ms |
| `HAVING` on each participant | 5.7 ms | 6.2 ms | 91 ms | 60 ms |

## Exports

Six million facts of 380 columns, on a 32-core AMD EPYC that other work kept at a load of 75 to 130, by `experiments/export/compare.py`:

| Writer | Seconds | CPU seconds, of every process | File |
|---|---|---|---|
| `shellcube export`, three runs on three nodes | 24 to 40 | 125 to 134 | 1.04 GB |
| DuckDB 1.5, one run from Parquet files | 70 | 472 | 1.19 GB |

## Large answers

| 10 million facts on 16 one-thread nodes, one client, a busy machine | ms, merged on the gateway | In shares | Gateway's CPU ms | In shares | Nodes' CPU ms | In shares |
|---|---|---|---|---|---|---|
| `count(DISTINCT lab_value)`: 6.5 million values | 323 | 111 | 186 | 8 | 194 | 384 |
| Its mode by region | 301 | 130 | 129 | 10 | 123 | 411 |
| Lowest 2,000 averages by site, date and dose, with `HAVING` | 754 | 691 | 352 | 31 | 824 | 3,385 |

## More gateways

With one core for
each gateway and its PostgreSQL, 32 clients each, and 16 nodes on other cores of a busy machine:

| Queries a second | 1 gateway | 2 | 4 |
|---|---|---|---|
| `mini_cube` | 1,924 | 3,740 | 6,139 |
| Mixed | 630 | 1,054 | 1,026, limited by the nodes |

## Saved cohorts

| 50 million participants, five nodes of 2 GiB on one busy machine | Seconds | Nodes' CPU seconds |
|---|---|---|
| A cohort of everybody, left-joined to 50 million facts: the first time | 8.9 | 24 |
| The same again | 0.44 | 3.7 |
| A fact table of as many rows in the cohort's place | 0.34 | 3.3 |

The backend peaked at 47 MB and the gateway at 197 MB. [The journal](joins.md) has the method.

## Ruinous statements

These figures are from 32 AMD EPYC cores that other work kept at a load of 55 to 140. So times are longer than on a machine of
its own, and a quiet p99 of 29 to 169 ms flatters the ratios. The journal has each run,
of [memory](memory-account.md) and of [latency](fair-shares.md).

| | Measured |
|---|---|
| The highest peak of any member | 0.80 of `memory_mib`, and 0.90 with members of 256 MiB |
| Others' p99, beside one session and beside ten | 0.9 to 1.6 times quiet, and 0.6 to 2.0, but 3.3 beside 20,000 conditions. None of their queries failed |
| Refusing a twelve-key `CUBE`, ten fine keys, and sums by a ten-key `CUBE` | 0.7 to 0.8 s, 0.3 to 0.5 s, and 0.5 to 2 s |
| A timeout's error, after its deadline | within 12 ms, or 170 ms for a listing or 20,000 conditions |
| 200 ms after a timeout | The statement has stopped. The kernel may still be taking back its pages: up to 1.3 GB of a member's, in up to 0.9 s of CPU time on all |
| The accounting's share of the members' CPU time, in the mixed workload | about 1.2%, estimated from a profile |

## Forms of SQL

CPU as a multiple of a plain `GROUP BY` that has the same filter and reads the same columns, on 10 million facts
and a busy 32-core AMD EPYC. `experiments/forms/costs.py CLUSTER` measures it, and [the journal](forms.md) has every form.
It leaves out [tops](../docs/internals/top.md) and [steps](cohort-steps.md).

| Form | Times |
|---|---|
| Cohorts, and self-joins on the participant | 0.7 to 1.0 |
| A participant's aggregates | 1.0 to 1.9 |
| Expressions over levels and measures, and bins | 0.7 to 2.1 |
| `stddev`, `corr`, `bool_or`, and percentiles of tens of groups | 0.7 to 2.1 |
| Windows over aggregates, subqueries, and your own tables | 1.0 to 1.7 |
| Each participant's first visit, or a visit within days of another | 2.5 to 2.6 |
| Drill-through sorted by a measure | 3.0 |
| Medians of thousands of groups | 3.5 |
| `mode` and `count(DISTINCT ...)` | 0.9 to 3.2, or 9.5 for a measure that seldom repeats |
| A sum or average of numeric quotients | 12, against 1.1 for doubles |

## What learned cuboids save

`experiments/cubes/saving.py --bin build/bin --rows 10000000 --nodes 4 --shape shuffled` trains on 10,000 statements of `hard`, measures on 3,000 more, runs `optimize`, loads a
million more facts, and measures on another seed. This is one run on four cores of an AMD EPYC that other work kept at a load of 190.
Savings are against `use_cubes = off`, and include those of [participant sets](../docs/internals/participant-sets.md).

| | Before `optimize` | After |
|---|---|---|
| The nodes' CPU time saved | 3% | 21% |
| Of dashboards, and of drill-downs | -4%, 10% | 60%, 12% |
| Both together are cheaper by | 1.02x | 1.67x |
| Statements wholly from cells | 3% | 20% |
| Statements that cubes answered or helped | 7% | 30% |
| All cubes' bytes, as a share of the facts' | | 23% |

`optimize` took 106 s of the nodes' CPU time. The load took 5, and catching up and compaction another 43. [The journal](people-in-cells.md) has estimates for larger tables.
That run had no likely forms. One with them, on 11.25 million facts, three nodes and 1,500 statements at a load of 230, saved 15%. Cells wholly answered 18%, and dashboards and drill-downs were 1.43x cheaper.

## What participant sets save

| Of the `hard` mix, on slices of 312,000 facts | Scan time, against no sets |
|---|---|
| A statement that sets answer alone | 0.35 to 0.5 |
| A cohort whose outer query is scanned | 0.7 to 0.8 |
| The whole mix, with learned cuboids, after 15,000 statements | about 0.96 |
| The same on slices of 94,000 facts, where making had not yet been repaid | 1.02 |

These are from `experiments/scan_replay/sets_replay.cc`, on a busy 32-core AMD EPYC. [The journal](participant-sets.md) has the rest.

## Copies made by growth

| Nodes added | Replicas copied, against the new nodes' share |
|---|---|
| 1 to 16 | 1.28 |
| 4 to 16 | 0.99 |
| 7 to 400 | 1.23 |
| 8 to 400, all on one machine, so that they can't be neighbours | 1.66 |
| 58 to 344 | 1.01 |
