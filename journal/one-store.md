# One store and one scan

The nodes are the limit, so p99 follows what a statement costs them. On 400 machines, 17 to 22% of their CPU went to copying and hashing, which
the benchmark couldn't see. The aim is half of 0.3.1's CPU for `hard`, at both [densities](../docs/benchmarks.md#method).

**That aim is not met.** The cache and the other quick gains are built, and save about a tenth. This entry has their numbers, fixes the stored form of the next
run format, which isn't built, and lists what is left.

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

## The next run format

`SCRUN002` keeps the frame of `SCRUN001`: the version, sections, a directory, and its length and checksum. It keeps each run's own hierarchy codes, labels, starts and zones, so nothing
is agreed across the cluster. In the prototype, table-wide codes took 117 to 302 bytes a fact against 71, and gained 1% with a cache.

| Matter | Stored form |
|---|---|
| Order of rows | by fragment, then tile, then the whole code of the first fragmentation dimension, which is normally the date |
| Fragments | by `fragment_by`, as now, but a cut is made only while each tile keeps about 1,000 rows of a fragment. Neighbouring members of the first dimension share one |
| Participants | numbered by arrival in their slice, 256 to a tile. A run lists its ids in order, and the number of each. Opening a slice checks that its runs agree. A purge leaves a number unused, and a split or a whole rewrite numbers afresh |
| Tiles | for each fragment, the end of each tile's rows, in 32 bits. Each row has a byte for its participant within the tile. There are no segments |
| Blocks | up to 4,096 rows, ending with their fragment. All columns are cut at the same rows |
| A level's section | its blocks in order. A block has the planes that the level adds, so a roll-up still reads only a prefix, and neighbouring blocks are one read |
| Sparse blocks | where one code has most of a block, the first level's block begins with that code and a bitmap of the other rows, and the planes have only those. A block of one code has no planes |
| A participant's dimensions | one that is constant for each participant of the run has one code for each, in the order of their numbers |
| A measure's block | a bitmap of the rows that aren't NULL, if any is, and packed integers with the block's own base and width |
| Checksums | each section has a table of its blocks' ends and XXH3 checksums, 12 bytes for each. The directory has that table's checksum, so opening reads no table. They add 1.1 bytes a fact at 380 columns |
| Timestamps | a measure of microseconds, which needs nothing new in either version. Whole seconds would waste 20 bits, so a measure has a `step`: the greatest common divisor of its distances from the base |
| Old runs | a `File` in the state gets the run's version, where 0 is `SCRUN001`. A node converts such a run through `Decode` when it opens it, and compaction rewrites them, oldest slice first |

A builder needs the slice's present numbers, which no load needs today. If fetching them slows loads, the way out is tiles by a hash of the id: in the prototype, with eight runs, that cost 5%.

### Removal marks

Marks take no room in a run, so they work on either version. The first proposal stored them as row positions, in a file for each slice. They are stored as *conditions* instead: entities, batches, and later keys.
Those survive a merge, a split and a new format, so releases can share runs with nothing carried over, and a retraction writes no file for each slice.

For now they reach a scan as part of its filter. To make them cost under 5%, a node derives a bitmap of each run's removed rows once, and keeps it in the cache.

| Place | Would do |
|---|---|
| `SourceScan::ScanBlock` | clear those bits from a block's first mask, before the filter. No expression then fails on a removed row, and nothing behind `Selection` knows of marks |
| `Slice::Open` | mark the entities that have no row left, for scans of entities |
| `Roster`, `MakeCells` | leave marked rows out themselves, since they read runs without a mask. Cells fit a slice only if they were made with its marks |

## What is left

Parts with the same number can be built at the same time, and share no file. Check each against `naive.h`, `tests/stored` and `in_turns.py`. Parts 1a, 1b, 2a and 2b are slower by themselves, so they land together with 3.

| | Part | Files |
|---|---|---|
| 1a | Write and read `SCRUN002`, as far as `Decode` and one verified block. Fuzz the reader | `fragment/run*`, `splitter`, `run.proto` |
| 1b | Node-wide codes for each level of up to 65,536 members, only appended to. A run's table of translations is an item of the cache. Groups are numbered by arithmetic on them | a new `fragment/node_codes`, `scan/group/` |
| 1c | Twelve disks at once. Before a request's first slice, judge the zones of all its runs, list the sections that the cache lacks, and queue them for each disk. `Source::Describe` and `Load` are already apart | `base/paging`, `node/query/` |
| 1d | Wide tops, at 13 to 20% of the scanning. A census takes 12 to 20 ns a row, and its second scan 10 more. Hash a participant's keys once, join small keys in one table, keep 16 bits of each row's slot for the second scan, and bound the number of scans | `scan/census`, `group/slots`, `plan/prune` |
| 1e | Prefer a slice's first holder while queues are about even. It would give a node three times the cache for each fact that it reads, but needs a test of the tail on many machines | `cluster/gather` |
| 2a | `Selection` and the filters read unpacked blocks. A slot is one column of one fragment, since a block's own would cost 40 bytes for 500. A miss goes through a small ring. Then `stretches`, `read_ahead`, `planes_match` and `row_lists` go | `scan/selection`, `source`, `pass`, `filter/` |
| 2b | `ReadEntities` in place of segments, and participants' numbers from the runs | `aggregator`, `entity_cells`, `make_cells`, `relation/reader`, `roster`, `slice` |
| 3 | Loads number their participants and write the new format, and old runs are rewritten | `node/build`, `controller` |
| 4a | Aggregates take one tile across all runs, so a distinct count or a cohort needs 256 bits a group. Scans with distinct counts are half of the time | `accumulate/distinct`, `entity/` |
| 4b | Counts and sums share 64-bit lanes | `accumulate/sums` |
| 5 | Tune for both instruction sets. Measure eight runs against one, and take the manual's figures again | |
