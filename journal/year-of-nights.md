# A year of nights

What does a night cost as the year goes on? A table of 1.5 billion facts begins with 8,192 slices, splits once, and ends the year with 3.4 million facts in each.
`bench.year` gives four slices that life. `SHELLCUBE_MOST_SLICES` is there for it: a small cluster would otherwise go on splitting, and no slice would ever have many runs.
[The benchmarks](../docs/reference/benchmarks.md#a-year-of-nights) have the figures.

The model is unfair in two ways. Its cubes are far more than 1/4,096 of the large table's. And its 200 people are a third of a percent of everybody, with more facts than a night has.

## What grew with the table

| Finding | What was done |
|---|---|
| Cuboids of people are counted afresh each night, since a night touches most participants. With cuboids learned on nights 0, 7, 30 and 90, upkeep rose from 2.1 CPU seconds a night to 12.3 by night 110, against 1.2 with none | The choice of cuboids has since been given a budget for that, which this run lacked. It was stopped, and the whole year was run with no learned cuboids |
| Backups read 2.05 times what they copied, since each verified at least one file | A file that passes the night's allowance is taken with a probability of the allowance over its size. The year was not run again |
| Last week costs 2.5 times as much on night 365 as on night 7. On night 335 it scanned only 1.9 facts for each selected, but in a table of 25 runs | Nothing yet |
| A start and its first query read 295 MB of 2,930. That is about one large run for each of the six disks, so the scrubber is suspected | Not confirmed |
| A removal unpacked whole runs to subtract a few rows | It unpacks only the words that hold them. The gain by itself was not measured |

## A retraction beside loads

A retraction decodes all that it takes, and loads waited for that. It now reads under no lock. Under the lock it plans its condition again, since new batches bring new labels, and reads only those batches.
Their cube deltas are built afresh, because compaction may have merged the first ones into files that the retraction replaces. Learned cuboids go back to what they had when it began, less its facts, and catch up.
Any other change makes it start again under the lock. Holding the lock of compaction throughout would [deadlock](upkeep.md#splits-and-layouts).

## Nodes of different sizes

Shares by size from the start would give a node with large disks more scans than its cores can take. So sizes count only once a node is half full, and then for good, so that shares don't swing back and forth.
A window of three homes weighs as much as its smallest node. This has been tested on the planner, and not on real disks.

## Large tables

`experiments/years/large_tables.py` loaded 140 million narrow facts into four slices, for about ten times the year's history of each participant. A slice had up to 36 runs. Eight statements gave DuckDB's answers, with cubes and without.
Its other table, of 4.3 billion facts, has not been run.
