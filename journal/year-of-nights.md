# A year of nights

What does a night cost as the year goes on? A table of 1.5 billion facts begins with 8,192 slices, splits once, and ends the year with 3.4 million facts in each.
`bench.year` gives four slices that life. `SHELLCUBE_MOST_SLICES` is there for it: a small cluster would otherwise go on splitting, and no slice would ever have many runs.

The model is unfair in two ways. Its cubes are far more than 1/4,096 of the large table's. And its 200 people are a third of a percent of everybody, with more facts than a night has.

## The nights

One whole year was run, with no learned cuboids, before the changes below. It had three nodes on three cores of a very busy machine. Costs are the means of a night, and bytes are of one copy.

| Nights | Facts, millions | Runs, MB | Cubes, MB | Runs a slice (most) | Load, CPU s | Upkeep, CPU s | Written, MB | Backup copied, MB | Last week, CPU ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 to 7 | 0.6 | 43.8 | 1.0 | 1.7 (2) | 0.75 | 0.83 | 18.4 | 15.8 | 1.53 |
| 8 to 30 | 1.5 | 102.4 | 3.3 | 2.4 (3) | 0.74 | 1.35 | 24.1 | 20.0 | 1.78 |
| 31 to 90 | 3.7 | 255.4 | 3.4 | 3.0 (4) | 0.99 | 1.51 | 30.6 | 25.2 | 1.97 |
| 91 to 180 | 7.0 | 485.9 | 12.0 | 3.7 (5) | 1.21 | 1.75 | 30.6 | 25.1 | 3.68 |
| 181 to 270 | 10.3 | 715.4 | 12.2 | 5.2 (7) | 1.83 | 2.30 | 36.4 | 30.1 | 3.67 |
| 271 to 365 | 13.7 | 956.9 | 13.9 | 6.5 (8) | 2.00 | 2.51 | 37.8 | 30.9 | 3.77 |

Two later runs, on another busy machine and other seeds, were stopped for lack of time. A load took 0.7 to 1.0 CPU seconds in both.

| Upkeep, CPU s, in nights | 1 to 7 | 8 to 30 | 31 to 90 | 91 to 150 | 151 to 177 | Backups read, against what they copied |
|---|---|---|---|---|---|---|
| No learned cuboids, to night 202 | 0.7 | 1.2 | 1.1 | 1.3 | 1.2 | 1.67x |
| Learned on nights 0, 7, 30 and 90, to night 177 | 1.6 | 2.9 | 5.0 | 9.5 | 12.5 | 1.65x |

Those ratios are of all the nights together. About a night in four passed 2x, and one reached 6.8x, since here a single run can be several times what a night copies.

## Night 365

These are of 0.4.0, on a table whose nights were joined into nine batches: 13.7 million facts in 34 runs. Its three nodes shared five cores with other work, at a load average of 100 to 300, so the seconds are upper bounds.
Each figure is one run, and every answer was checked. A night costs about 2.1 CPU seconds with no learned cuboids (nights 181 to 202), and 16 with them.

| No learned cuboids | Beside queries, s | Alone, CPU s | Its purge, CPU s | With 351 cuboids: beside queries, s | Alone, CPU s |
|---|---|---|---|---|---|
| Withdrawing one | 7.0; 2.5 | 1.6 | 16 | | |
| Withdrawing 200 | 7.5; 3.7 | 2.3 | 56 | 23 | 11.5 |
| Correcting 1,000 rows | 5.0; 3.2 | 2.0 | 11 | 23 | 11.5 |
| Retracting the oldest year, of 0.1% | 2.3; 1.9 | 1.0 | 5.7 | 12 | 6.1 |
| Retracting the newest, of 96% | | 5.8 | | | |

**The aims of 5 s and half a night's CPU are missed,** but for the oldest year: its CPU, and its time with no learned cuboids. Each removal writes all the cubes again, which are 20 MB without those and 160 MB with them,
and has a seventh of a busy node to do it in. Negative deltas, which [were weighed](mark-then-purge.md#the-cubes-at-the-commit) for the groups alone, would pay for the learned cuboids. They are not built.

| Figure | Each round |
|---|---|
| Marks on 1% of the facts add to 60 statements of the hard mix | 1.3%, 1.8%, 1.0% |
| They add to a count and a sum with no filter | 3.7%, 4.1%, 2.1% |
| Last week, against night 7, where the aim of 1.5x is **missed** | 1.59x, 1.55x, 1.44x |
| A start and its first query read | 15 MB of 2,928 |
| Ten releases, each followed by a correction, add | 0.14% |

Times taken a few seconds apart made the marks seem to cost 20%. The two sides now alternate statement by statement. The first retraction of the newest year found [a wrong answer](bugs/wholly-marked-fragment.md).

## What grew with the table

| Finding | What was done |
|---|---|
| Cuboids of people are counted afresh each night, since a night touches most participants | Their choice has a budget of 5 s for each thread. Chosen on night 365, they made the next three nights' upkeep 13.5, 15.2 and 17.2 CPU seconds on three threads. So it grows up to that limit. The controller chose again only when the log of queries changed, and now does when the table has changed by a tenth |
| Backups read 2.05 times what they copied, since each verified at least one file | A file that passes the night's allowance is taken with a probability of the allowance over its size: 1.67x |
| Last week seemed to cost 2.5 times night 7's. In turns with a copy of night 7 it was 1.87 times, as the median of nine. It scans 2.1 facts for each selected, against 1.0, and asks three nodes, against two | Each run keeps the bounds of a level's labels, so old runs' zones aren't judged. It is now 1.55x, with other changes to the scan too |
| A start and its first query read 295 MB of 2,930. The scrub read a whole run on each disk, and paid for it afterwards | It pays first: 15 MB |
| A removal unpacked whole runs to subtract a few rows | It unpacks only the words that hold them. The gain by itself was not measured |
| It still decoded every row's entity twice, and copied and hashed each run that it touched | It looks only in those people's tiles, and decodes from the mapped run. In three alternate runs, withdrawing 200 went from 3.6 to 3.9 CPU seconds to 2.1 to 2.5, and a correction from 2.5 to 2.9 to 1.8 to 2.0. The two were not timed apart |

## A retraction beside loads

A retraction decodes all that it takes, and loads waited for that. It now reads under no lock. Under the lock it plans its condition again, since new batches bring new labels, and reads only those batches.
Their cube deltas are built afresh, because compaction may have merged the first ones into files that the retraction replaces. Learned cuboids go back to what they had when it began, less its facts, and catch up.
Any other change makes it start again under the lock. Holding the lock of compaction throughout would [deadlock](upkeep.md#splits-and-layouts).

## Nodes of different sizes

Shares by size from the start would give a node with large disks more scans than its cores can take. So sizes count only once a node is half full, and then for good, so that shares don't swing back and forth.
A window of three homes weighs as much as its smallest node, so large nodes gain only side by side.

| Option | Verdict |
|---|---|
| Solve for the weights that fill every node | Not built. One large node would ripple round the whole ring, and make first holders' work very uneven, for one node's room |
| **Swap nodes until like sizes are neighbours** | Chosen, as the labels' own swaps with one more term. A swapped node's data all moves, so it must gain a tenth |

Counting all four neighbours alike left a ring of alternate sizes as it was, so the nearest two count twice. Even before that, with 40, 100 and 200 of 400 nodes four times as large, the planner could use 96%, 95% and 89% of the disks, against 78%, 60% and 60%.
It moved 67 to 128 nodes.

`experiments/years/unequal_nodes.py` ran once, on eight file systems of 1.2 and 4.5 GB in turn. The nodes had 490 to 517 MiB each until the small ones passed half. Then those had 326 to 393, and the large ones 667 to 1,062. Answers stayed right.

## Large tables

`experiments/years/large_tables.py` loaded 140 million narrow facts into four slices, for about ten times the year's history of each participant. A slice had up to 36 runs. Eight statements gave DuckDB's answers, with cubes and without.

Its other table had 4,300,800,000 facts on three nodes, shortly before 0.4.0. The same eight were right: two with cubes and without, and the other six with cubes allowed, after a restart with no controllers.
Compaction had hardly begun, so each disk had 63,000 files. At a load average of 250, all three nodes then gave up their sound disks as hung, and one statement failed with 08006.
A disk's check looks at every file, at a low priority, and probably got too little CPU to end in its minute. That has since been [mended](bugs/busy-node-gave-up-sound-disks.md).
