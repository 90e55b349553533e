# Which mini-cubes to build

The design put dimensions in disjoint groups by correlation, split every cell by the fragmentation
dimensions, and let cubes take a quarter of the facts' bytes. Measuring changed all three.

`experiments/cubes/layouts.cc` generates 10 million rows in 40 slices, builds a layout's cubes as five
nodes would, and counts the workload's statements whose levels lie in one group and that don't count
participants. Shares are exact. Times are CPU time on a machine at a load of 45 to 55 on 32 threads,
and moved by up to 40% between sittings. The facts took 88 bytes a row.

## Group size and split

Disjoint groups of the most correlated dimensions, each cut to 10,000 cells a dimension as estimated.
Share of the mixed workload answered:

| Dimensions in a group | No split | Year | Month | Year and region |
|---|---|---|---|---|
| 1 | 4.5% | 6.4% | 6.6% | 7.6% |
| 2 | 4.0% | 5.8% | 5.9% | 6.5% |
| 3 | 3.3% | 4.9% | 5.7% | 6.1% |
| 4 | 3.1% | 4.4% | 5.6% | 5.8% |

| Layout | Groups | µs a row to build and merge | Bytes a row sent | Stored |
|---|---|---|---|---|
| size 1, no split | 140 | 1.6 | 5.6 | 1.4 |
| size 1, year | 140 | 2.1 | 12.8 | 3.8 |
| size 1, year and region | 140 | 2.8 | 24.3 | 7.6 |
| size 2, year | 70 | 2.9 | 41.2 | 25.6 |
| size 3, year | 47 | 3.3 | 52.6 | 47.4 |
| size 4, year | 35 | 4.4 | 65.5 | 91.2 |

Larger groups answered *fewer* statements. A partner costs a dimension its finer levels, and is rarely
the dimension that it is asked about with. That is partly this workload's doing: it draws dimensions
independently, where real analysts may well pair correlated ones. The split is worth more than any partner.

The stored sizes also showed that "store a cuboid if it is a quarter of its parent" bounds nothing,
since a large lattice has many such. They are from before the coarser cuboids got a budget of their own.

## Overlapping groups

What statements share is a few popular dimensions, so the same dimension should be in many groups.
The chooser now takes groups greedily by expected queries for their cost, from a prior: early in the
schema, seldom NULL, the calendar.

| Layout | Groups | Mixed | One dimension | µs a row | Bytes a row stored |
|---|---|---|---|---|---|
| from the prior | 83 | 7.4% | 94.9% | 1.3 | 1.6 |
| from a log of other sessions | 87 | 7.4% | 90.5% | 1.1 | 0.9 |
| the same, twice the budget | 166 | 8.8% | 95.1% | 2.4 | 2.0 |
| the same, four times | 323 | 10.1% | 97.0% | 5.2 | 4.3 |

For the same number of groups the log answers no more than the prior, so there is no query log and no
background change of layout for it. The comparison flatters the prior: the workload's popularity does
follow the schema's order, and the calendar's weight was tuned on it. On a schema in alphabetical
order a log would win, but all that cubes can win is this 7 to 10%. `ChooseGroups` takes each
dimension's interest as an argument, which is where a log would go.

That left 5% of one-dimension statements scanning, and those scans took a third or more of that
class's CPU. Packing two levels of every leftover dimension answered them all, but made 127 groups and
added nothing to the mixed workload, while loads were short of their goal. So only first levels are
packed: 101 groups, 7.4% of mixed, 95.8% of one-dimension statements, 1.8 bytes and 2.1 µs a row (the
last at a load of 77).

The limit is load time and not bytes. Every group is a pass over each row, about 12 ns, which on a
slice of 250,000 rows costs as much as 10,000 cells. The first chooser priced a pass at 1,700 cells and made 227 tiny groups.

## Exact distinct counts in cells

Half the workload counts participants, and statements with few filters are the dearest to scan, so
this looked like the best use of cubes. `experiments/cubes/distinct.cc` builds them:

| Busiest cuboids, chosen with hindsight | More of mixed answered | µs a row at the first load | (cell, participant) pairs a row |
|---|---|---|---|
| 10 | 1.8% | 0.03 | 2.6 |
| 30 | 2.6% | 0.10 | 8.6 |
| all 192 that are covered | 3.9% | 0.74 | 62.1 |

A distinct count doesn't roll up, so a statement needs its exact cuboid and one member of each filtered
level. Any range of dates rules it out. Nor do the counts add across batches. A night must either keep
those pairs, which outnumber the facts, or decode the whole history at 0.5 µs a row, and then nights
slow down as history grows. Counts that held only until the first nightly batch would speed up a
benchmark and no biobank. They were left out.

What cells can do for such a statement is give its other aggregates, so that the scan reads no measure.
That is exact after any batch, and applies to 5.7% of the mixed workload. Three such statements fell
from 52 to 33 ms of CPU on average.

## The builder

| Inner loop | Groups | µs a row |
|---|---|---|
| one measure and one group at a time, scalar | 139 | 3.6 |
| all measures in four vectors; blocks of 64 rows, going round up to 16 groups | 139 | 3.4 to 4.9 |
| the same | 68 | 1.6 |
| blocks of 512 to 1,500 rows, one group at a time, prefetching cells | 68 | 1.0 to 1.3 |

Vectors alone gained nothing. The guess was that arithmetic and stores to the all-NULL cell were the
cost. The profile showed cache misses: a cell is 256 bytes, and on a busy machine the shared cache
held none of them. Turning 64 rows at a time into records read 25 streams in short bursts, and took a quarter of the whole.
