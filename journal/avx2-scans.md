# Cheaper scans with only AVX2

[The tiled scan](one-scan.md#on-a-quiet-machine) cost 0.96 of 0.3.1 on day one and 1.13 at the year's end, on cores that have only AVX2. The aim is 0.5. This entry is about the kernels.
Cache misses, each run's set-up and wide tops were worked on apart.

**The kernels can't give half.** Against the build before them, these changes and the first ones for wide tops and wide groups took this much CPU in three runs, the last of which had two builds.

| Scans | Day one | Year end |
|---|---|---|
| All | 0.87, 0.85, 0.81, 0.82 | 0.84, 0.81, 0.81, 0.83 |
| Across visits | 0.58 to 0.67 | 0.62 to 0.66 |
| Distinct counts that choose 1 to 10%; more | 0.72 to 0.81; 0.83 to 0.88 | 0.70 to 0.72; 0.79 to 0.81 |
| Others, likewise | 0.82 to 0.87; 0.88 to 0.96 | 0.83 to 0.92; 0.88 to 0.93 |
| Tops' samples, which are 1 to 2% of the time | 0.89 to 1.06 | 0.98 to 1.36 |
| All, with AVX-512, in one run | 0.96 | 0.87 |

## How it was measured

`experiments/scan_replay/in_turns.py` replayed 800 to 1,200 recorded scans of `hard`, once each, after 600 to 1,400 others, with `--copies 1` and `SHELLCUBE_SIMD=avx2`.
*Day one* is 11 slices of 350,000 facts, with a cache of 357 bytes a fact. *Year end* is six slices of 820,000 in three runs each, with 153. That is what a node has for the slices that it holds first.
Both have the ordered shape. Every answer had the earlier build's digest.

The machine was a virtual Zen 5 at a load of 70 to 220 on 32 cores, which took 1.5 to 2.8 ns a fact for one and the same build. **Each figure is one run, and equal builds differed by up to 4%.**
So the small gains below are no more than likely.

A profile of whole nodes under the benchmark had the replay's shape. Outside the scan, the kernel took 8 to 11%, about half of it for making huge pages, and the allocator 2%. Encoding and merging didn't show.

## What the prototypes did differently

| The prototypes | The scan had | Now |
|---|---|---|
| An index of each level that is filtered | masks of whole conditions, which seldom come again | the same, once it is earned |
| A prefetch in every eighth turn of each scalar loop | bursts of 30 to 100 and more, between loops | the same |
| Counts and sums in shared lanes, where a NULL adds nothing | each measure widened, stripped of its NULLs and scattered by itself | the same |
| Narrow elements compressed before they are widened | the other way round, with AVX2 | the same |
| Columns and indexes made before the timing, and no eviction, cancelling or accounts | | none of that |

Their figures of 0.6 to 0.7 were with AVX-512. With AVX2 and an equal cache, the stored one took 0.8.

## What each change gained

Each row compares with the build before it.

| Change | Day one | Year end | Where |
|---|---|---|---|
| Packed totals, added as one vector | 0.955 | 0.952 | everywhere |
| Compressing narrow elements by table, and listing few rows in one pass | 0.966 | | |
| Lists of rows for levels of two bytes | 0.96 | 0.93 with the row above | Across visits 0.72; distinct counts that choose up to 1% 0.71, and up to 10% 0.85 |
| Deleting the masks | 0.99 | 1.00 | |
| Indexing levels of one byte too, with bitmaps for common codes | 0.98 | 1.00 | 0.95 for scans that choose up to 10% on day one |
| Shuffles for 16 rows, which a block's columns share | 1.00, 0.96 | 0.98, 1.00 | two runs |
| A prefetch every 3 ns, from inside each kernel | 0.95 | 0.93 | 0.83 to 0.94 for scans that choose 1 to 10% |
| Marking distinct pairs as they come, counting a block's rows once, cutting doubles of known bounds unchecked, and keeping the compiler from vectorizing the loop that picks rows. These were too small to time apart | 0.95 | 0.95 | scans that choose over 10%, since wide ones changed too |

### Prefetches

A loop by itself scattered eight rows for each line of a block that came from memory.

| ns a line | |
|---|---|
| Only the additions; only the reading; one after the other | 2.3; 3.5; 5.9 |
| Asking for the next block 1, 16 or 32 lines at a time | 3.5; 3.9; 3.9 |
| 64 or 256 at a time | 5.0; 5.7 |

So a burst hides next to nothing. In the product the bursts took 0.5 ns a line, and the kernel that read those lines later still took 3.7. The processor seems to drop what it has no room for.

## Why it isn't half

Scans that choose over a tenth of the rows are 45 to 55% of the time, and their profile is flat.

| Of those that choose over half, at the year's end | Share |
|---|---|
| Choosing the rows of each column, with the wait for memory | 26% |
| Packing the lanes, and adding them to the groups | 18% |
| Joining keys, and looking up participants' codes and groups' numbers | 14% |
| Distinct marks | 7% |
| Minimums and maximums | 4% |
| Filters and lists of words | 7% |
| All else, none of it over 2% | 24% |

With nothing else to do, this machine stores a byte at a row's index in 0.25 ns. It adds one lane in 0.38, two in 0.55 and four in 0.65. Counting instructions, a kernel fused for one shape of statement
would save a third of those kernels' work and about a tenth of the mix, at the price of a second engine. Scans that choose less mostly wait for lines that they can't do without.

## What failed, or wasn't built

| Idea | Why not |
|---|---|
| Blocks of 512, 1,536 or 8,192 rows, not 4,096 | 1.13, 1.02 and 1.00. The first-level cache gains less than the blocks' set-up costs |
| Prefetching into the second-level cache; as non-temporal | 1.05 and 1.11; 1.00 and 1.09 |
| Making [cohorts' sets](participant-sets.md) only where they beat an indexed pass | Across visits 0.94 and 1.01. With no such sets at all it was 0.93 and 0.94, but a node learns for far longer than a replay |
| No prefetching at all, before the trickle | 1.07 and 1.10 |
| Joining two levels on whole words, as wide groups join four; carrying four times as often for fewer lanes | together 1.04 for scans that choose over 10% |
| Masked kernels with no compaction, for statements with no key or whose keys are mostly NULL | Those that choose over 10% and have 60% of their rows in that group are 6% of the time on day one, and 9% at the year's end. Half of that might go |
| Masked additions for each of a few groups | With four lanes to a vector, four groups already take the instructions of a scatter. Not built |
| Screening rows against a bar before a minimum or maximum | About 1%, by a count of instructions. Not built |

The wrong guess was that packed totals would give a fifth. They removed passes that had 13% of the profile, but packing costs most of that again.

## On a quiet machine

Commit 1f16df3f and 0.3.1 took turns on idle EPYC cores with only AVX2, after a warm-up each. That commit has the packed totals, the indexes, the new fetching, [first holders](first-holders.md), filters on planes and
[the tops' first changes](top-n.md), so this credits none of them alone. The benchmark had `--nodes 3 --seed 590217743 --sections cost --no-learning --statements 800`. Every answer equalled DuckDB's.

| Nodes' CPU, ms a statement | Day one, 0.3.1 | Now | Year end, 0.3.1 | Now |
|---|---|---|---|---|
| `hard` | 14.7, 15.6, 15.2 | 12.3, 14.9, 12.1 | 49.6, 48.1, 49.7 | 39.7, 45.4, 40.5 |
| Dashboards | 12.7, 12.8, 13.5 | 11.2, 12.9, 10.9 | 40.9, 40.9, 32.0 | 37.5, 35.5, 35.5 |
| Drill-downs | 10.0, 9.6, 9.0 | 6.7, 8.7, 7.6 | 40.4, 42.1, 62.2 | 41.5, 42.2, 41.2 |
| Cohorts | 9.9, 10.5, 9.4 | 6.8, 9.3, 7.2 | 31.4, 28.9, 33.9 | 26.3, 24.6, 22.9 |
| Across visits | 22.0, 20.5, 20.1 | 11.9, 15.3, 11.9 | 61.8, 56.7, 62.2 | 45.0, 38.7, 43.0 |
| Ad hoc | 24.5, 20.9, 19.4 | 17.6, 20.6, 16.6 | 46.3, 41.3, 51.7 | 43.5, 48.2, 46.7 |
| Wide groups | 60, 51, 53 | 43, 54, 40 | 130, 127, 120 | 114, 148, 117 |
| Wide tops | 106, 108, 111 | 75, 107, 83 | 291, 298, 307 | 243, 269, 241 |
| Last week | 6.8, 6.2, 6.6 | 2.0, 2.6, 1.8 | 18.2, 23.4, 21.1 | 3.8, 4.3, 3.8 |
| One load, s; bytes a fact | 24.1; 92 | 24.6; 73 | 57.2; 80 | 58.8; 73 |

By medians, `hard` costs 0.81 and 0.82 of 0.3.1, where [it cost](one-scan.md#on-a-quiet-machine) 0.96 and 1.13 on another seed. The second turn was a fifth dearer in nearly every class of day one, for no known reason.
The aim of half is missed.
[The release's figures](benchmark-runs.md#for-040) came later.
