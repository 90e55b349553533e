# One store and one scan

The nodes are the limit, so p99 follows what a statement costs them. On 400 machines, 17 to 22% of their CPU went to copying and hashing, which
the benchmark couldn't see. The aim is half of 0.3.1's CPU for `hard`, at both [densities](../docs/reference/benchmarks.md#method).

**That aim is not met.** The cache and the other quick gains came first, and save about a tenth. Then came [runs in tiles](#runs-in-tiles), with
[the scan that reads them](one-scan.md). Against the build before them, scans take 0.87 on day one, and 1.11 at the year's end.

## How it was measured

`experiments/scan_replay/in_turns.py` replays recorded scans of `hard` on twelve slices, a third of them for each scan, as a node with three copies meets them. The builds
take turns on one core, and the quickest of three passes counts. *Day one* is 4.2 million facts of the ordered shape, in one run a slice, with a cache of 119 bytes for each stored fact.
*Year end* is 3.4 million of the shuffled shape, in three runs a slice, with 51. Those are what a node of 4 GiB has. The machine was a virtual Xeon with AVX-512, at a load of
over 100 on 32 cores, and **builds that should be equal differed by up to 3%.** Every answer had 0.3.1's digest, except for one sample of a top, whose ties fall as its rows are ordered.

| CPU, over 0.3.1's | Day one | Year end | Day one, no cache in either | Year end, no cache in either |
|---|---|---|---|---|
| 0.3.1, ns a fact | 2.04 | 2.64 | 3.23 | 3.48 |
| The one cache, with a level's members as one item | 0.90 | 0.90 | 0.96 | 0.98 |
| That, and only the hash for the processor | 0.93 | 0.88 | 0.88 | 0.93 |
| That, and only copying columns when a row needs them | 0.92 | 0.88 | 0.95 | 0.96 |
| All three | 0.93 | 0.89 | 0.88 | 0.89 |
| And fewer fragments | 0.91 | 0.88 | 0.87 | 0.91 |
| The same, for scans that choose under 1% | 0.68 | 0.64 | 0.76 | 0.75 |

So the hash gains 5 to 9% and late copying 1 to 3% where nothing is cached, and neither shows with a cache. The large gain is for a node whose files outgrow its memory: 0.3.1 then
had no cache, which is the fourth column's 3.48 ns against 2.32 now. That compares two runs, and no disk was read in either.

With AVX2 only, year end took 0.90, and no kind of scan was over 1.01. There is no cliff: against a cache of 119 bytes a fact, it took 1.04 with 51, 1.09 with 25, 1.19 with 10, and 1.33 with none.

Three one-thread nodes then ran 700 new statements through SQL for 16 clients, after 700 others, with no learned cuboids. The old and new node took turns on the same files, so without the new fragments, and gave the same answers.
Year end was 9 million facts on nodes of a third of the memory.

| Nodes' CPU, ms a statement | Before | After |
|---|---|---|
| `hard`, day one | 23.9; 27.3; 28.2 | 23.1; 24.7; 25.6 |
| `hard`, year end | 36.4; 36.5; 33.7 | 32.4; 30.5; 25.8 |
| `last_week`, day one | 8.7; 9.5; 7.3 | 3.1; 3.6; 3.5 |
| `last_week`, year end | 13.4; 13.1; 12.2 | 5.6; 5.0; 4.3 |

The price is memory: a node of 2,048 MiB held 1,120 MiB on day one, and 850 to 980 before.

### On a quiet machine

Commit 7e96b7b and 0.3.1 took turns on 32 idle EPYC cores with AVX2, after a warm-up each. The benchmark had
`--nodes 3 --seed 463469450 --sections cost --no-learning --statements 800` and the ordered shape. Every answer equalled DuckDB's.

| Nodes' CPU, ms a statement | Day one, 0.3.1 | Now | Year end, 0.3.1 | Now |
|---|---|---|---|---|
| `hard` | 19.3, 19.7, 20.0 | 16.8, 16.8, 17.4 | 53.0, 56.6, 50.4 | 42.5, 43.1, 45.2 |
| Wide groups | 77, 65, 68 | 62, 58, 73 | 150, 153, 135 | 131, 144, 135 |
| Wide tops | 315, 265, 293 | 259, 245, 250 | 545, 406, 438 | 463, 436, 407 |
| Last week | 6.8, 6.3, 6.4 | 2.4, 2.5, 2.6 | 24.1, 17.4, 18.0 | 6.8, 5.4, 6.1 |

By medians, `hard` costs 0.85 and 0.81 of what it did. The aim is 0.5.

## One cache

0.3.1 had four pools, for checked copies, ranked bitmaps, row lists and participant sets. Each had a fixed share, and two kept whatever came first.

| Policy | Against it |
|---|---|
| Least recently used | A loop over more than fits always misses, one scan of every column flushes it, and it can't compare a copy with a set that took 50 times as long for each byte |
| Sampling a few items for the lowest | Most items are tiny, so a sample seldom has one that frees enough |
| **Time saved for each byte, decayed** | Every use costs two logarithms, and an item that isn't kept still needs a slot for its history |

Only the last was built. Savings are kept as logarithms on a clock that only advances, so aging visits nothing, and an item's rank only grows. A use therefore takes no lock: the ordered
set has stale ranks, and eviction corrects the lowest until one is true. An item displaces only those of under half its rank. An evicted one loses half its worth, since otherwise
row lists would be made again after each passing shortage of memory.

Opening a level used to follow a dozen pointers of the directory and five slots, in each run. Making its labels, starts and zones one item, and letting a coarse level use a finer one's
planes, took year end from 0.94 to 0.88 in an earlier single pass, and changed nothing on day one.

## Fragments

| Least rows in a fragment, of 350,000 | Bytes a fact | `hard` | Scans that choose under 1% |
|---|---|---|---|
| 4,096, as in 0.3.1 | 90 | 1 | 1 |
| A 48th | 87.7 | 1.00 | 0.97 |
| **A 24th** | 85.8 | 0.98 | 1.02 |
| 49,152 | 79.9 | 1.00 | 1.44 |

At the year's end nearly all rows are of one year, so regions and drugs used up the fragments, and a week read its whole year. A member of the first dimension that has most of the rows is now cut by
that dimension's next level first. It costs `hard` 2%, which is within the noise, and a month is then read alone. Such runs take 75 bytes a fact either way.

## What failed

The guess was that a few kernels would give another fifth. The profile is flat: adding into groups' cells has 9%, reading ahead 7%, and nothing else 4%. Each of these was timed by itself on day one.

| Tried | CPU, over without it |
|---|---|
| Blocks of 4,096 rows, so that their arrays fit the first-level cache; of 32,768 | 1.11; 1.02 |
| Reading ahead only into the second-level cache; not at all | 0.99; 1.10 |
| Dropping a distinct count's repeated neighbours with a vector compress | 1.02 |
| Gathers for large tables of codes; for minimums and maximums | 0.99; 1.03 |
| Other limits for a distinct count's flags and bits | 1.00 |
| No row lists | 1.01 |

`experiments/scan_replay/gathers.patch` has the last four. Row lists are hardly worth their code, and can go with the old scan. The rest needs fewer steps for each chosen row, which is what tiles and node-wide codes give.
A prototype of those took 0.6 to 0.75 of 0.3.1's time with the same memory, so half also needs the wide tops.

## Runs in tiles

[The format](../docs/internals/run-format.md) keeps each run's own hierarchy codes, so nothing is agreed across the cluster. In a prototype, table-wide codes took 117 to 302 bytes a fact
against 71, and gained 1% with a cache.

These figures are from a virtual EPYC with AVX-512, at a load of 130 to 230 on 32 cores, where **equal builds differed by up to 5%.** Most are one pass of 400 to 800 recorded scans, after 1,600 or more.
*Day one* is 5.6 million facts in 16 runs, with 119 bytes of cache a fact. *Year end* is as many of the shuffled shape in 32, with 51. Every answer had the earlier build's digest.

| `blocks`, with no cache | |
|---|---|
| Bytes a fact | 71 to 72, against 86 before on day one and 75 at the year's end. Cut into runs of 44,000 rows, 82 |
| Building | 400 ns a fact, and 710 in those small runs |
| Converting a `SCRUN001` | 510 to 790 ns a fact |
| Copying, checking and unpacking codes of up to 8 bits; longer ones | 0.08; 0.20 to 0.26 ns a row |
| Measures of 1, 2, 4 and 8 bytes | 0.08, 0.15, 0.32 and 1.0 ns a row |
| A level's members | 21 µs, of which half is finding their node-wide codes |

### Choices

| Matter | Chosen | Instead of |
|---|---|---|
| The order of a plane's bits | strided, so that eight planes become bytes in 9 to 18 operations for 64 rows. One codec then serves levels, measures and places | row order, which takes AVX2 8 operations for each plane, and packed integers beside it |
| Checksums | inside each block, keyed by its place and its stream's salt | a table for each stream, which would itself need copying, checking and caching |
| Participants' numbers | a builder reads the lists of the slice's runs. A slice whose runs disagree renumbers a copy of the smaller, as it does for an old run | tiles by a hash, which cost the prototype 5%; or refusing such a slice, which would make every concurrent change a risk to answers |
| Free numbers | are used again, so a slice has no more than it ever had entities | always a new one |
| Node-wide codes | bounded by a sixteenth of the memory, since they can't be evicted | no bound: statements over 140 levels of 52,000 labels then failed on nodes of 128 MiB |
| Removal marks | stay conditions in the state. A node derives each run's bitmap once it has aligned the runs, since renumbering moves rows | |

### What each change gained

| Change | CPU, over without it |
|---|---|
| Fetching a stream's next block while this one is used | 0.6 to 0.7 of the unpacking |
| One list of a column's kept fragments, and counting one use in eight | opening them fell from 5.5% of the profile to 1%, which is within the noise of the total |
| Huge pages, by `MADV_COLLAPSE` on what is half resident | 0.83 on day one, for 3% more memory. Advising the whole heap gave 0.84, but the kernel would then bring back what is freed |
| The same, only where no 64 KiB had been returned | 0.95. That reached 58% of the heap |
| Fragments of 32,768 rows at the year's end, not about 7,000 | 0.89. With 65,536 it was 0.88, and with one a run 0.88 |
| One fragment a run on day one, not eight | 0.97, which isn't worth the pruning |

### What failed

At the year's end, 30% of the fragments that scans open aren't in the cache, and reading those is 18% of the time. The earlier format's planes were a quarter of the size, so nearly all of them fitted.
With 68 bytes of cache a fact, which is what the smaller files leave free, scans take 1.04 of the earlier build's time. In another run, 100 bytes took 0.86 of the time of 51, and 400 gained no more.

| Tried | Year end | Day one |
|---|---|---|
| Keeping nibbles and sparse arrays in the cache (`compact_cache.patch`). Misses fell only to 25%, since the tail is flat | 1.00 | 1.11 |
| Only nibbles; only sparse arrays | 1.00; 1.01 | 1.01; 1.06 |
| Prefetching all of a pass's views together | | 1.00, and 0.99 with eight runs |

## What is left

- **Eight equal runs in a slice cost 33 to 37% more than one**, where the aim is 10%. Scans that choose under 1% cost 80% more. Each run has its own views, zones, masks and participants' dimensions, and no one of those is over 4%.
- Preferring a slice's first holder would give a node three times the cache for each fact that it reads. [That followed](first-holders.md), with eight runs measured at their real size.
- Rows are in date order within a tile, but a period is still found by reading the date's column.
