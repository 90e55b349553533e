# Order of arrival for ordinary work, and turns for heavy work

**Problem.** One session with a costly statement raised the others' p99 by 12 to 104 times. A node
yielded only between slices, of which one could take seconds, and a gateway never did. Yet the
figure that matters is the p99 of all statements, of which 4% are wide, so those must not be put
behind the cheap ones.

## The order of ordinary work

Three nodes, a gateway and the driver on 16 cores, 10 million facts, the `hard` mix, commit 8c698ad,
5 s a run (`python -m ruin --sections classes`). The machine was shared, with a load of 75 to 115 on
32 cores, so rates differ by chance, and only the shapes can be compared. Cells are p50/p99 in ms.
The two losers are in `experiments/scheduling`.

| 250 clients | A second | All | Dashboard | Drill-down | Cohort | Across visits | Ad hoc | Wide groups | Wide top | Hierarchy top |
|---|---|---|---|---|---|---|---|---|---|---|
| Order of arrival | 279 | 827/2,212 | 778/2,261 | 795/2,179 | 831/2,212 | 877/2,212 | 950/2,195 | 1,024/2,150 | 1,270/3,838 | 1,155/1,425 |
| The same, again | 391 | 606/1,425 | 594/1,368 | 594/1,368 | 614/1,360 | 631/1,475 | 627/1,458 | 729/1,384 | 942/3,514 | 844/1,814 |
| Least attained service | 497 | 35/4,948 | 30/4,227 | 27/598 | 35/264 | 60/5,341 | 54/3,883 | 492/5,597 | 2,998/9,060 | 3,277/5,766 |
| Equal time for sessions | 523 | 189/3,375 | 150/3,031 | 134/2,507 | 233/3,097 | 243/4,391 | 228/3,441 | 328/1,671 | 1,548/6,656 | 438/1,585 |

| At 80% of that rate | A second | All | Dashboard | Drill-down | Cohort | Across visits | Ad hoc | Wide groups | Wide top | Hierarchy top |
|---|---|---|---|---|---|---|---|---|---|---|
| Order of arrival | 222 | 41/463 | 38/463 | 34/467 | 46/469 | 57/325 | 45/428 | 102/408 | 270/7,223 | 110/459 |
| The same, again | 311 | 140/737 | 127/700 | 108/692 | 143/676 | 185/696 | 183/750 | 264/920 | 477/1,870 | 266/803 |
| Least attained service | 407 | 26/737 | 24/737 | 19/334 | 25/465 | 43/684 | 40/852 | 98/2,192 | 391/2,840 | 227/1,756 |
| Equal time for sessions | 386 | 313/4,178 | 254/3,342 | 256/3,572 | 336/4,784 | 489/5,112 | 416/4,260 | 455/3,430 | 2,212/6,472 | 815/3,876 |

**Chosen:** order of arrival. Its p99 is under three times its median, and was the lowest in the
closed loop even at a lower rate. Least attained service gives a median a twentieth as long, and the
worst p99. Equal time makes a session's next cheap statement pay for its wide one. In so short a run
both also finish more by putting wide questions off. At a fixed rate these runs don't separate the
first two.

## Heavy work

The p99 of eight clients of the `mixed` workload, as a multiple of quiet, beside one and ten new
sessions that repeat a statement (`--sections beside`, 3 or 4 s a run). None of their queries failed.

| Statement | First design, quiet machine: one | Ten | At 8c698ad, busy machine: one | Ten |
|---|---|---|---|---|
| Distinct count by `CUBE` | 1.5 | 12.9 | 0.9 | 1.2 |
| 300 grouping sets | 2.4 | 11.7 | 0.7 | 0.8 |
| 1,500 filtered counts | 1.8 | 54.1 | 1.5 | 2.5 |
| Sums by `CUBE` | 1.1 | 1.7 | 1.3 | 2.4 |
| Ten fine keys | 1.2 | 9.4 | 1.9 | 8.4 |
| Their top ten | 1.3 | 2.0 | 1.4 | 10.3 |
| Medians by `CUBE` | 1.1 | 8.8 | 0.9 | 8.8 |
| ORed pairs | 1.1 | 8.5 | 1.4 | 1.9 |
| Listing | 1.2 | 2.9 | | |

The quiet p99 was 22 to 81 ms on the left and 46 to 126 ms on the right, which flatters the right.
The aim was 1.5 and 3. In one more run of the medians, the others waited 6 s in the nodes' queues.

The first design (f2c1fb6) called work heavy only once it had spent its allowance, so ten new
sessions spent ten allowances ahead of everyone. And any thread near the memory limit waited while
freed memory was given back. Now a scan's progress predicts its cost, a statement in parts is heavy
at once, and large works give memory back first. These were not measured apart.

It also had too small an allowance for a long queue. On 16 one-core machines with 250 clients, wide
tops of 15 to 30 times the mean cost were taken for heavy, had an eighth of a node, and took up to
83 s. So the allowance is at least what everyone is waiting, and the share is a quarter.

That fed on itself: ten costly statements made the others wait, which raised their own allowance. So
the wait now counts only where many works are queued. One run each, on the busy machine, with ten
sessions:

| The wait counts | Ten fine keys | Medians by `CUBE` |
|---|---|---|
| Always | 8.4 | 8.8 |
| Never | 2.4 | 3.8 |
| From 16 works, and in full from 32 (chosen) | 2.6 | 16.1 |

## Ten sessions of medians

Beside six clients whose scans were wide, ten such sessions made some queries wait 6 to 13 s. The threads' states showed why. A median's sets all
roll up from one, so the statement didn't run in parts, and so wasn't heavy from the start. With wide scans as the norm, each had an allowance of
seconds. They held all eleven threads of a node, most of them queueing for the lock under which freed memory goes back. And each scan past its
4 ms kept half of the node, so ten kept all of it.

Now over 64 sets, passes, or much memory when it is short make work heavy. Only the greediest give memory back early, and the scans that
recede share one half. These were not measured apart, or apart from the early refusals. Eight clients of `mixed`, 5 or 6 s a run, at a load of 75 to 120:

| Statement | Quiet p99, ms | Beside one | Ten |
|---|---|---|---|
| Medians by `CUBE`, refused after a whole scan | 58 | 1.04 | 1.40 |
| The same, refused from a listing | 134 | 1.34 | 1.08 |
| Distinct count by `CUBE` | 55 | 1.06 | 1.42 |
| 300 grouping sets | 169 | 0.87 | 0.95 |
| 1,500 filtered counts | 151 | 1.10 | 1.48 |
| Sums by `CUBE` | 90 | 1.16 | 1.38 |
| Ten fine keys, sampled only after a first scan | 57 | 1.60 | 1.96 |
| Their top ten | 85 | 0.96 | 0.64 |
| ORed pairs | 29 | 1.37 | 3.32 |
| Listing | 55 | 0.88 | 1.63 |

Ratios under 1 show how much the machine's other work moves them. The wide clients were not run again.
