# First come, first served, against short first

**Problem.** With 250 clients a node always has a queue, and the number that matters is p99. The
starting design said that short queries should go ahead of long ones. A query's cost can't be told
from its text, but slices are fair samples, so its first slice gives a good estimate.

**Method.** Five nodes, the gateway and the driver on 8 cores, 2 million rows, the mixed workload,
250 closed-loop clients, cache off, 8 to 10 s a run. The machine was shared, with a load average
of 40 to 85 on 32 cores, so throughput varied by 25% between like runs. Each cell has two runs.

## Short first

A scan's turn was its arrival plus K times its estimated cost (`experiments/scheduling`).

| K | p50 ms | p99 ms | Dashboards p50 / p99 | Cohorts p50 / p99 |
|---|---|---|---|---|
| 0: first come | 169, 188 | 260, 272 | 167 / 259 | 172 / 261 |
| 4 | 168, 190 | 460, 493 | 167 / 474 | 171 / 428 |
| 32 | 78, 60 | 1,408, 1,018 | 79 / 1,829 | 83 / 1,073 |
| 1,000 | 52, 43 | 2,368, 1,812 | 52 / 3,246 | 55 / 1,696 |

The classes are from the first run. Drill-downs and ad hoc queries moved alike.

K = 4 was the first default, on the guess that a mild bias would be free. It was the worst of both:
the same median, and 1.8 times the p99. In a closed loop the mean is fixed by the throughput, so
what one query gains another loses. No class gained at p99 either, because costs vary more within a
class than between classes.

## But first come is defenceless

One more client then repeated a query that takes 3 core-seconds.

| Policy | p99 ms without it | With it | Times that it finished in 12 s |
|---|---|---|---|
| First come | 315, 249 | 928, 896 | 12, 12 |
| Short first, K = 4 | 415, 353 | 429, 473 | 3, 6 |
| First come, yielding after 50 ms of CPU | 255, 233 | 386, 551 | 5, 6 |

**Chosen:** the last. It needs no estimate, ordinary queries run to their end with one scanner, and
a long one keeps an eighth of a busy node, so it can't starve. The 50 ms was not tuned, and a
cluster whose ordinary scans take much longer than that will behave more like time sharing.

[query-path.md](query-path.md) accounts for the CPU outside the scans.

[fair-shares.md](fair-shares.md) has the policy that replaced this one.
