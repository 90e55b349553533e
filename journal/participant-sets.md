# Participant sets: stored or derived

Distinct counts of participants are in about half of the hard mix's scan time, and no mini-cube can give them. A simulation had said that participant bitmaps in cells would save 7 or 8 more points of it.

## Where the time was

A profile put marking and counting participants at about a fifth of a dashboard's time. So sets save little unless something else gives the statement's sums, and the facts needn't be read at all. Cohorts were different: their criteria are lists of codes from a few vocabularies, so a handful of shapes serve all of them.

## Options

| Option | |
|---|---|
| Store sets with the cuboids, chosen from the log of shapes | They would survive a restart, and learn from every statement, where a replica sees a third. But they need a format, a place in every commit, withdrawal and repair, and a share of the cubes' bytes: 6% of the facts', which is 1.7 MiB a slice. Not built |
| Derive them on the node, in memory | Chosen. They are a function of immutable runs, so no commit can make them wrong |
| Put sums in the same cells | A merged cuboid has the same sums in a 32nd of the cells. Not built |

The bytes settled it. With 2 MiB a slice the sets saved 1%, and with 16 MiB they saved 9% (the table below). Making those 16 MiB takes about 0.15 s a slice, so storing them would spare a node of 36 slices about 5 s of CPU after a restart.

## What each part gains

`experiments/scan_replay/sets_replay.cc`, on six slices of 312,000 facts, on a machine at a load of 60 to 100. Each slice learned from 30,000 statements of one seed, and 2,776 of another were timed with sets and without, including any making. Wide questions were left out, and statements that count participants had their other aggregates removed, as if cubes gave them all. So these are upper bounds. Statements that sets don't touch came out at 0.985 to 1.03, which shows the noise. The last changes to the policy came after this table, and gave 0.92 for its first row.

| | Time of all, against no sets |
|---|---|
| Everything, with 16 MiB a slice, about what a node of 4 GiB has for 11 million facts' replicas | 0.91 |
| Only cohorts' criteria | 0.97 |
| Only counts | 0.955 |
| Constant dimensions as ordinary axes, with no intersection | 0.94 |
| Ranges of dates as ordinary axes, in counts | 0.915 |
| 2 MiB a slice | 0.99 |
| 64 MiB, after 90,000 statements | 0.89 |
| 16 MiB, with every aggregate left in and no cubes | 0.96 |

A statement that sets answer alone takes 0.35 to 0.5 of its scan's time, and a cohort whose outer query is scanned 0.7. AVX2 gave the same ratios. With a scan for the other aggregates it is 0.87.

By itself, joining a cohort's criteria into one bitmap, and looking segments up in it with a vector kernel, took cohorts to 0.85 of their time on AVX-512 and 0.92 on AVX2. That needs no sets, and is on both sides of every other figure here.

## With the real cubes

These replays are of what a gateway sent to the nodes after `shellcube optimize`, wide questions included.

| | Against no sets |
|---|---|
| 10 million facts, after 15,000 statements | 0.95; 0.965 if the statements that sets don't touch are taken as unchanged |
| The same on five running nodes, after 37,000: their CPU for 14 pairs of 600 statements | 0.94 in all, with a median of 0.96 and a range of 0.59 to 1.26. All 8,421 answers agreed |
| The shuffled table, after 15,000 | 0.98 |
| The shuffled table at 3 million facts, so 94,000 a slice, after 16,000 | **1.02**, and 1.04 on three running nodes |

So the gain is about 4 points, against the simulation's 7. Weak filters make too many shapes: only one in seven of the scans that count participants, cohorts apart, found sets. The other six pay 2 to 5% for looking, and for making what later statements will use. On small slices that making had not been repaid when the run ended. Nothing was measured on a large cluster.

## What went wrong

- **Making was guessed at 8 ns a fact, and took 13 to 35.** Sorting a few members' entities is one long chain of stores that wait for each other. Marking a bitmap for each combination, where those are few, and dropping repeats through a bitmap brought it to 5 to 24. Before that, with ample memory, making cancelled the whole gain.
- **Asking for twice the price before making** was meant to cure the loss on small slices. It only moved the making later: those stayed at 1.02, and the first table's 0.91 became 0.94.
- **Giving `count(*)` from cells that have constant dimensions as axes** changed nothing that could be measured. A cube gives it instead.
- **The first replays kept the statements in their sessions' order.** Statements that sets never touch then seemed 3 to 8% slower, probably because their neighbours no longer brought the columns into the cache.

## Not tried

Sending statements of one shape to the same replicas would let each node learn three times as fast, and keep a third of the shapes. The cohorts' vocabularies take 9 of the 16 MiB, and that includes facts that have no code, which no criterion asks for.
