# Why statements still scan, and cuboids for likely forms

Cells wholly answered 20% of `hard` and saved 21% of its CPU time, where the aims are 25% and 35%.

`experiments/cubes/choose.cc` chose from one log as if the table had 1.5 billion facts on 400 nodes, and scored the choice on another.
There were two pairs of logs: 10,614 and 8,787 statements on the shuffled shape, and about 12,700 and 6,800 on the ordered one with another seed.
**All figures here are estimates,** from the chooser's sizes and the [measured shares](people-in-cells.md#what-cells-save) that partial answers leave. They leave out participant sets.
The constants were chosen on these same two pairs.

## The reasons

This is `--explain` on the shuffled shape, before any change.

| Statements | Of all | Of the scanning |
|---|---|---|
| Wholly from cells | 18% | 13% |
| Count people by a list of members, between two days, or by too many dimensions | 27% | 26% |
| Have levels that no form in the log suggests | 17% | 19% |
| Have no form, as cohorts and filters on measures don't | 14% | 17% |
| Need over 4 million cells, mostly for a range of days | 13% | 12% |
| Have a candidate that wasn't worth its cost | 9% | 7% |
| Ask for totals by over seven dimensions, as wide tops do | 2% | 7% |

The guess was that lists of members, in the second row, were the thing to build. But few of those forms return: ones with a single list that the log had twice were 1% of the scanning.
Among dashboards alone, lists and closed ranges are 27% of the scanning, and ranges are most of that. A sum for closed ranges needs a cell for each pair of days. Neither was built.

So only two rows are within a chooser's reach, and most of the larger one is outside the dashboards.

## What was tried

Each pair is shuffled, then ordered. The first four rows each add to the one before.

| Change | Cuboids, and those of people | Wholly from cells, % | Scanning saved, % |
|---|---|---|---|
| None | 1,327, 368; 1,292, 396 | 18.4; 20.8 | 20.8; 22.2 |
| Likely combinations of a family's filters, with two requests for each form seen once | 1,248, 431; 1,408, 470 | 20.5; 22.1 | 22.7; 23.0 |
| A candidate's two best requests don't count, where it was 0.8 | 732, 228; 767, 233 | 20.7; 22.3 | 22.4; 23.1 |
| **A form's cost is halfway between its own timing and the usual** | 814, 239; 808, 239 | 21.2; 22.4 | 22.5; 23.2 |
| That, with 24 µs a fact in place of 16 | 1,038, 281; 1,042, 293 | 22.2; 23.3 | 23.2; 23.7 |
| With 32 µs, and up to 8 million cells | 1,041, 288; 1,232, 322 | 24.0; 24.4 | 24.8; 24.5 |

The bold row was kept, with two changes that weren't scored alone: a family needs four forms and not three, and a discounted candidate is still built if there is room.
It has two fifths fewer cuboids, in 3.1 GB where there were 2.1. Discounting three requests lost up to a point. Twenty draws for eight, more unions, and other guesses of the partial answers' shares moved nothing by over 0.5.

**Both aims are missed.** 40 µs and 16 million cells reached 24.9% of statements, in 12 GB. That would keep cuboids behind for two or three times as long after each night, to save three more points, so it wasn't taken. Nothing came near 35%.

## On a quiet machine

99418689 and 5559a932 took turns with `experiments/cubes/saving.py --rows 10000000 --nodes 4 --shape shuffled`, on new seeds. Answers weren't checked. The later one has both this chooser and [the cheaper scans](avx2-scans.md).

| | Before | After |
|---|---|---|
| Wholly from cells, % | 17.3, 15.5, 16.9 | 19.0, 15.9, 18.2 |
| CPU saved, % | 22.7, 23.7, 23.3 | 21.2, 20.5, 18.0 |
| Dashboards and drill-downs, times cheaper | 1.50, 1.48, 1.51 | 1.55, 1.48, 1.50 |
| Core-seconds with cubes; without | 64, 57, 61; 83, 75, 80 | 55, 55, 56; 70, 69, 69 |

So cells answer a little more, and save a smaller part. That gap is there before `optimize` too, so it probably comes from the cheaper scans.

## Where the rest of the CPU time is

About 1,500 statements of `hard` ran one at a time, with cubes and without in turns, on 8 million facts of a fresh seed in three nodes. There were 1,128 cuboids, from a log of 10,202. It is one run on a busy machine, with the answers unchecked.

| % | Statements | Wholly from cells | The nodes' CPU time without cubes | What is left with them |
|---|---|---|---|---|
| Dashboards | 35.2 | 16.6 | 28.2 | 14.9 |
| Drill-downs | 29.5 | 2.2 | 22.7 | 19.9 |
| Tops and wide groups | 4.0 | 0.1 | 23.6 | 21.5 |
| Cohorts, across visits, ad hoc and last week | 31.2 | 0.2 | 25.4 | 26.9 |
| All | 100 | 19.0 | 100 | 83.2 |

If every dashboard cost nothing, the saving would be 32%. So 35% needs the drill-downs, whose forms seldom return. The only lever found is still the budget above, which lengthens the lag after a night, and it was left alone.
