# Row sets: planes or lists

A mini-cube's cell has a set of rows as well as aggregates, and a query over several groups intersects those sets. The original shell-fragment paper stores a list for every cell of every cuboid. The starting design's trial found Roaring lists the fastest filter, and planned to store them where they pay.

## What was tried

`experiments/scan_replay/row_sets.cc` takes the filters of 1,174 recorded statements of the mixed workload, those that are conjunctions of sets of labels, and finds their rows in six runs of 312,000 generated facts. Every way must give the same count. Groups were pairs of neighbouring dimensions. Lists got every advantage: only their unions and intersections were timed, and finding the cells was free, while the planes' time includes translating labels to codes. One thread on a busy machine, scaled to 10 million rows:

| Row sets | Filter, ms | With the better of it and planes for each query | Extra bytes a fact | Extra µs a fact to build |
|---|---|---|---|---|
| Bit planes alone | 4.54 | | 0 | 0 |
| A list for each member of each level | 8.93 | 3.61 | 271 | 7.3 |
| A list for each leaf | 40.1 | 4.22 | 125 | 2.8 |
| A list for each of a group's finest cells | 195 | 4.52 | 113 | 2.2 |
| A list for each cell of every cuboid | 8.12 | 3.57 | 895 | 21.2 |

The whole scan of those statements, with grouping and aggregates, took 14.85 ms. The facts are 89 bytes each, planes included.

## Why planes alone

Even with a planner that always chose right, lists would save 0.9 ms of 14.85, or 6%, and would make a fact four times as large. The trial that favoured lists had equality filters that kept 3% of the rows. Here most filters are weak (`<>`, `IS NOT NULL`, a range, half a dozen large members), so a list is a bitmap anyway, and a union of several costs more than comparing three or four planes.

So every cell's row set is derived from the planes, and the budget for lists is zero. This departs from the starting design, which expected some to pay. Lists for only the rare leaves of a few code dimensions were not measured apart. They can't gain more than the 0.3 ms of the "leaf" row on this workload, but a site whose filters are mostly single rare codes would see more.

## A guess that failed

Long code lists are decoded and looked up with a gather for every row, which is 5% of scan time. Ruling rows out first on the leading eight planes, with two shuffles, and gathering only for the rest, looked sure to help. Timed side by side it changed nothing (7.3 to 8.1 ms before and 7.9 to 8.0 after, for 5 million rows), and it was kept for a while. A profile then showed the functions involved at 18.7% of a scan where they had been 15.7%: a list's common codes leave too many candidates, and those are decoded twice. It was taken out.
