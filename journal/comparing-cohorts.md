# Comparing cohorts

## The problem

A study's first table counts two cohorts' people by each of 140 dimensions. By hand that took 2.7 to over 30 s on 3 million facts. The aim was 1 s on 10 million.

## Options

`experiments/explorer/comparison_forms.py` counts one cohort, on 10 million facts of 322,588 people. Three nodes shared four cores of a busy Xeon, with the result cache off.
These are the nodes' CPU seconds in three runs.

| Form | "Ever", of 102,732 people | "Within days", of 18,601 |
|---|---|---|
| A statement for each level | 3.0, 2.2, 2.1 | 19.7, 20.8, 22.1 |
| 7 grouping sets in a scan | 2.0, 1.4, 1.3 | 3.5, 4.2, 4.0 |
| 14 | 1.8, 1.5, 1.4 | 2.0, 2.1, 2.4 |
| **28** | 2.0, 1.8, 1.6 | 1.3, 1.6, 1.7 |
| All 140 | 2.1, 1.9, 1.8 | 2.0, 2.1, 2.3 |
| 7, with the ids saved in a temporary table | 10.8, 10.2, 9.5 | 1.0, 1.4, 1.2 |
| 7, with the ids in an array | 3.1, 2.4, 2.3 | 1.1, 1.1, 1.2 |

Seven was the first choice, from the simple cohort alone. But each scan finds the cohort again, which a cohort with dates showed. Saving its ids helps only if they are few.
Counting both cohorts in one scan, by `FILTER`, took 6.3 to 10.3 s in two earlier runs, against 4.1 to 8.2 for a scan each.

## Everyone else

Counts of people add up over disjoint cohorts. So "everyone else" is everyone less A, and everyone's counts stay in the result cache until the next epoch. In the browser
that took the median from 1.2 to 1.5 s down to 0.5 to 0.7 s, over three runs each. If A has most of the facts, the rest are scanned instead. In one run that took such a cohort from 916 to 379 ms.

## What is left

All the facts hold 1.4 billion first-level values, and counting people by them costs about 3 ns each. That is far from the memory's limit, since the codes take a few bits.
Two large cohorts, or the first comparison of an epoch, therefore miss 1 s on four cores. There are only 1,281 members. A bitmap of people for each would take 52 MB, and a comparison would be
6.5 million words of `AND` and popcount for each cohort, or a few milliseconds. Participant sets are such bitmaps, but the figures suggest that they did not serve these requests. They should
serve each grouping set from its own dimension's cells. The function needs no change for that.

Measures are not compared yet, and neither are finer levels.
