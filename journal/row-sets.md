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

## Why the files have planes alone

Even with a planner that always chose right, lists would save 0.9 ms of 14.85, or 6%, and would make a fact four times as large. The trial that favoured lists had equality filters that kept 3% of the rows. Here most filters are weak (`<>`, `IS NOT NULL`, a range, half a dozen large members), so a list is a bitmap anyway, and a union of several costs more than comparing three or four planes.

So no list is stored in a file. That departs from the starting design, which expected some to pay.

## Lists in memory, where they pay

That trial let one way answer a whole filter, and was on AVX-512. Sorting the statements by the share of rows
that they choose showed what it hid. Those that choose under 1% still took 4 to 5 ms, half the average, and on AVX2
36% of that was matching planes. A cohort's 200 rare codes read all 16 planes of every row, and so does one rare code.

| Option | |
|---|---|
| Store lists in the run | Four bytes a fact for each dimension, of which most are never asked for |
| Keep the rows that a condition chose | A cache of results, which helps only a repeated constant |
| Make a dimension's lists in memory, once they would have paid for themselves | Chosen |

The lists are one counting sort of a run's rows by whole code, so a member of any level, or a range of them, is one
stretch. They don't depend on any query's constants. Each condition is costed by itself, from the exact number of
its rows, and a `NOT IN` lists the rows that fail. Making them costs what some dozens of uses save, so
each run counts what it would have saved, and makes them when that reaches the price. The mixed workload ended with 230 MB of lists
for 890 MB of runs.

Two other changes came with it. A drill-down names a member at each level, and those conditions are now one. And a key of
the same dimension needs only the last few bits of its codes: codes within a range of 2^k differ in their last k.
Without that, the key would read the planes that the lists had just avoided.

`experiments/scan_replay`, in step, on a machine at a load of 80 to 120. The statements were recorded against an earlier load of the
same facts. Times are against the build before:

| Share of rows chosen | Joined conditions, short keys | And lists | The same on AVX2, against AVX2 |
|---|---|---|---|
| under 0.1% | 0.92 | 0.89 | 0.85 |
| to 1% | 0.98 | 0.81 | 0.71 |
| to 5% | 0.96 | 0.91 | 0.85 |
| to 30% | 0.99 | 1.01 | 0.97 |
| more | 1.01 | 1.01 | 1.00 |

With the smaller steps below, all 1,305 statements took 0.93 of the time, and 0.88 on AVX2.

**The guess was that rare members would become several times quicker.** They don't, because the filter's planes were only half of
what such a statement reads. Each chosen row still costs a cache line in each plane of each key, in each measure and in the
participants, and each of 500 blocks costs a dozen passes over its mask. On AVX-512 the middling statements gained
nothing at all, though matching left their profile: they had been fetching their measures meanwhile.

| Smaller steps | Gain | Kept |
|---|---|---|
| Prefetch a wide measure whole only if most of its lines are needed, and otherwise just the chosen values, in a loop of its own | 3% of statements that choose 1 to 30% | yes |
| Masks combined by vector kernels; no second count of their bits; few rows ranked one by one | 2% of those up to 30%, and none on AVX2 | yes |
| Test later conditions by position once few rows are left | none, at any share | no |
| Prefetch every column's lines for a few chosen rows at once, guessing their places from the ranks | 2% of those under 1.5%, for 35 lines | no |
| Optimising at link time, or with a profile | 2% each, of all | no: it slows every build |

## A guess that failed

Long code lists are decoded and looked up with a gather for every row, which is 5% of scan time. Ruling rows out first on the leading eight planes, with two shuffles, and gathering only for the rest, looked sure to help. Timed side by side it changed nothing (7.3 to 8.1 ms before and 7.9 to 8.0 after, for 5 million rows), and it was kept for a while. A profile then showed the functions involved at 18.7% of a scan where they had been 15.7%: a list's common codes leave too many candidates, and those are decoded twice. It was taken out.
