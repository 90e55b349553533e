# Cuboids that are learned from queries

[Groups](cube-groups.md) guess interest from the schema's order, and answered under a tenth of the
statements. That entry concluded that a log would do no better. It held for 100 groups with every
measure. It doesn't for two thousand small cuboids with only the aggregates that were asked for.

## How the figures were made

`experiments/cubes/choose.cc` chooses from a gateway's log of 40,000 statements of `hard`, as if the
table had any size, and scores the choice on a log of 10,000 from another seed. Both were logged on 10
million facts, on a machine at a load of about 60, so single costs are noisy. It uses the chooser's own
estimates of cells, and assumes that cells spare 70% of a statement that also counts participants.
**These are estimates. Nothing here was run at 1.5 billion facts.**

| Facts, nodes | Cuboids | Median cells | MB | Layout, kB | Helped | Scanning saved | From cells alone | Dashboards: helped, saved | Drill-downs |
|---|---|---|---|---|---|---|---|---|---|
| 10 million, 5 | 1,255 | 4,098 | 178 | 55 | 32.5% | 22.1% | 20.2% | 73%, 59% | 14%, 15% |
| 30 million, 5 | 1,565 | 10,867 | 484 | 65 | 35.0% | 23.7% | 22.0% | 79%, 65% | 14%, 16% |
| 1.5 billion, 400 | 1,121 | 20,262 | 1,675 | 49 | 36.2% | 25.0% | 23.5% | 83%, 69% | 14%, 15% |

So assembling cells with a few facts adds about 2 points of the scanning, and 5 or 6 of the statements.
Drill-downs stay near 15% at any size: a session picks its filters and up to three hierarchies freely,
so most of its forms never return. A choice takes 2 s of one core.

A real run at 10 million facts ([its table](earlier-figures.md#what-learned-cuboids-save)) saved 19.3% of the nodes' CPU time, with participant sets, and
helped 34.9% of the statements. That is under the estimate, and just short of the aim of 20%. Dashboards saved 46%, not 59%. Its throughput
says nothing, since other work had most of the cores: 1,111 a second before `optimize`, 987 after, and 1,014 with cubes off. Beside
250 clients, dashboards from cells had a p99 of 52 ms. A second `optimize`, on the longer log at the run's end, built 715 cuboids and
dropped 494 of 1,299. So the tail of the choice is unstable, and only the controller's demand for a gain of 2% keeps it from churning.

## What limits the gain

The guess was that build work would, since it is the budget that binds on a large table. At 1.5 billion facts:

| Build, µs a fact | 8 | 16 | 32 | 64 | 115, unlimited |
|---|---|---|---|---|---|
| Scanning saved | 22.5% | 23.3% | 24.3% | 24.8% | 24.3% |

It is the log that runs out. Past a thousand or two, the next cuboids serve forms that were seen once.
The budget was 14 µs, and then 8 ([now 16](people-in-cells.md#what-cells-save)), since on 400 machines cuboids were half of a night's work on the nodes (the figures at 10 million facts are at 14). What did matter was the largest cuboid allowed, since the dearest statements need large ones.
The first version sent every node's pieces straight to the fragment's builder, which capped a cuboid at 60
million sent cells. A cap of 200 million gave 25.4% for 23.3%, so cuboids now merge by districts, as groups do.

The discounts against overfitting hardly matter. Crediting a candidate with none or all of the request that
suggested it gave 23.3% and 23.1%. Weighing a form that was seen once at 0.3 or 1 gave 23.4% and 22.9%.

## Building by scanning

The groups' builder works on decoded facts, 640 bytes a row, so it must send its cells after every run. For
a cuboid of tens of thousands of cells that was reckoned to cost more than the pass itself. So each cuboid is one
ordinary scan of all a node's runs, which reads only its columns. The other way was not built.

| 10 million facts, on a busy machine | Nodes' CPU |
|---|---|
| `optimize`, 1,602 cuboids, 170 MB | 106 s, or 6.6 ns a fact and cuboid. A quarter is adding to cells |
| A batch of a million after it, and its compaction | 21 s, and 6 s |

Scaled by the facts, a night of 150 million is about 4,000 core-seconds.

## Reading cells

The file format stayed, so that groups from 0.2.0 share the reader. Cells are sorted, with the levels that are
filtered by most first. The minimum and width at the head of each block of 128 then serve as a zone map, and only cells that
pass are unpacked. A statement answered from cells cost the nodes 0.73 ms, of which the profile gave about a fifth to
reading cells, and more to waking threads. So no vector kernels were written for it.

## Ranges

The first version chose cuboids by month and then never used them: cutting a range needs each month's first and last
day, and no cube had them. The chooser now counts that census as a need of its own.

Beside a count of participants, taking `count(*)` from cells and assembling the other aggregates were measured in turns, on 2,891
dashboards and drill-downs: 8.05 ms of the nodes' CPU with neither, 8.01 and 7.97 with one, and 7.81 with both. That is
within this machine's noise. Both stay, on the expectation that a second request counts for less on a larger table.

## Erasures

[An earlier entry](erasure-and-cubes.md) rejected subtraction because of minima and maxima. Learned cuboids subtract
counts and sums, and simply give up their extremes until the next choice. The result is merged in the same change, since
a negative delta would itself hold the withdrawn facts. Every file says how many facts it counts, and a node refuses a cuboid whose files
don't add up to the table, so a mistake in upkeep makes a scan and not a wrong answer. Groups are still built again.

## The finer rules of 0.5.0

| The query has | Cells give | One scan gives |
|---|---|---|
| `count(DISTINCT participant_id)` | that count, or its other aggregates | the rest |
| a learned cuboid that has yet to catch up | the earlier batches | the newest |
| a release, and no `min`, `max` or count of participants | the present totals | the later batches, which are subtracted |
| a range of days, where a cuboid has only months | the whole months | the days at the edges |
| a test that excludes few facts, such as `payer <> 'Self'`, and no `min` or `max` | the totals without that test | the excluded facts, which are subtracted |

| Limit | Value |
|---|---|
| Estimated bytes of all learned cuboids | a fifth of the facts' |
| Estimated CPU time to build them all | 16 µs a fact, rising to 32 for a table of 365 times its recent batches |
| Of that, for cuboids of people, which each large load counts again | 5 µs a fact, and 3 s for each of the nodes' threads |
| One cuboid | 7 dimensions; 4 million cells, and a tenth as many as the facts; 15 to 120 million cells of pieces for one core to merge; 3/64 of the smallest node's `memory_mib` |

Nothing is built unless the disks have room for four times its bytes. Cuboids that no query uses are dropped.

A round scans one version, and commits the cells in the latest epoch. If facts were removed meanwhile, it first subtracts them.
Loads never wait for it. A removal waits only for that commit, but its purge waits for the whole round.

Each node scans its own slices, and sends a *list* of each cuboid's cells (`src/cube/cell_list.h`) to its district's merger. That merges the lists as they come, so it holds at most about twice the cells' own bytes, and sends the result to the fragment's builder. If one of these nodes fails, the round begins again without it.

A mini-cube of either kind is given up if it grows far beyond its estimate, or beyond a node's memory. It isn't tried again until the table has a new layout.

A withdrawal or retraction subtracts its rows from both kinds of mini-cube, in its own epoch. Minima and maxima can't be subtracted, so learned cuboids lose theirs until they are next chosen.
Dimension groups lose only those that the removed rows held, until the next layout. A query that needs a lost one scans. Where subtraction is impossible, as for an infinite value, the dimension groups are built again.

Each file says how many facts it adds to a learned cuboid, and a node answers only if they add up to the expected number. Backups have both kinds of mini-cube, and the log's commonest forms.
