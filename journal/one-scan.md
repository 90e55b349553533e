# One scan, on unpacked blocks

[The plan](one-store.md) was to halve what `hard` costs the nodes, by scanning unpacked tiles with node-wide codes. A prototype had taken 0.6 to 0.75 of 0.3.1's time on a Xeon.
[The manual](../docs/internals/scans.md) describes what was built. [A later entry](avx2-scans.md) replaces its masks by indexes, and builds the shared lanes that are rejected here.

**The aim is not met.** Against the scan that it replaces, which took about 0.9 of 0.3.1's time, the new one takes 0.86 on day one and 1.13 at the year's end. It was kept for what comes with it:
71 bytes a fact on disk, checksums for each block, and reads that can be queued for each disk.

## How it was measured

`experiments/scan_replay/in_turns.py` replayed 1,000 to 1,600 recorded scans of `hard`, after as many others, against commit 89a547e. Tops and their samples are left out, since their messages changed meanwhile.
*Day one* is 32 slices of 175,000 facts of the ordered shape, with a cache of 119 bytes a fact. *Year end* is six slices of 700,000 of the shuffled shape, in four runs each, with 51.
Every answer had the old scan's digest. The machine was a virtual Zen 5 at a load of 60 to 220 on 32 cores. **Each figure is one run, and builds that should be equal differed by up to 3%.**

Later runs give each cuboid one pass. With three, both scans learn from the very statements that are timed.

| CPU, over the old scan's | Day one | With AVX2 | Year end | With AVX2 |
|---|---|---|---|---|
| All | 0.86 | 0.94 | 1.13 | 1.22 |
| Across visits | 0.71 | 0.89 | 1.10 | 1.40 |
| Distinct counts that choose up to 1%; 10%; more | 0.79; 0.79; 0.82 | 0.95; 0.91; 0.92 | 1.15; 1.21; 1.14 | 1.38; 1.30; 1.19 |
| Others, likewise | 0.92; 0.92; 0.94 | 0.96; 0.94; 1.00 | 1.05; 1.30; 1.10 | 1.26; 1.32; 1.17 |
| Over 4,096 groups, with distinct counts; without | 0.99; 1.06 | 0.99; 1.03 | 1.10; 1.10 | 1.16; 0.99 |

| Also | Took | The aim |
|---|---|---|
| 1% of the rows marked as removed, over none | 1.04 | 1.05 |
| Day one in eight runs of 22,000 rows, over one run | 1.37, and 1.9 for scans that choose under 1% | 1.10 |
| Year end with a cache of 300 bytes a fact, before fragments were made fewer | 1.02 | |
| Slices of 175,000 year-end facts with no cache in either scan, likewise | 1.73 | no cliff |

## What each change gained

These are on day one with AVX-512, unless a row says otherwise. Each compares builds that ran in turns.

| Change | Before | After |
|---|---|---|
| Lists of words, unpacked arrays, and distinct counts by band | 1 | 1.19 to 1.25 |
| Asking for a column's next block as this one is read | 1.19 | 1.15 |
| Trickling those requests out from the scalar loops. Compressing vectors in their merging form, and joining a distinct count's pairs as they come, were in the same step | 1.23 | 1.14 |
| All fetching ahead, against none; the same with huge pages | 1.18; 0.96 | 1.07; 0.95 |
| Fetching into the first-level cache, not the second | 1.07 | 1.04 |
| Blocks of 4,096 chosen rows and bands of 16,384, not half of each | 1.14 | 1.09 |
| One list of a column's cached fragments, not a counted reference to each. These two come from different runs | 1.10 | 1.09 |
| Huge pages, with the whole heap advised so | 1.07 | 0.95 |
| Masks of repeated conditions | 1.09 | 1.07 |
| Groups by arithmetic; with AVX2; for small year-end slices | 0.92; 0.99; 1.27 | 0.92; 0.95; 1.23 |

Masks had only about 500 statements for each slice to learn from. Whether they gain more in a node's whole day is not known. If they don't, they aren't worth their code.
Two more changes weren't timed by themselves: screening long lists of codes by two bytes of each with AVX2, and numbering all of a key's codes at once where most will occur.

## Why it isn't half

- **Unpacked arrays are more bytes.** A scan reads 4.3 bytes a fact. A cache line streams in 3 ns, and 2.2 with huge pages, but the first of a stretch takes 500 ns, and 380. Waiting for memory is about a third of the time.
- **The old kernels were already near the limit for each chosen row.** Adding to a group's cell takes 0.32 ns, or a cycle. A row has about one and a half of those, a mark, and a dozen passes of vectors at 0.05 to 0.1 ns each.
  No function has over a tenth of the profile.
- **The cache holds fewer columns.** The measures alone unpack to 27 bytes a fact. At the year's end misses are about a sixth of the time, where 51 bytes held nearly all of the planes that were used.
- **Segments were good at the year's end.** With 240 facts a participant, the old scan judged and counted participants once for many rows.
- **Each run has its set-up:** several misses in a row for each column, to find its view, its zones and its arrays.

| Lines read on day one | Share |
|---|---|
| Measures | 33% |
| Participants' places | 20% |
| Filters on levels of two bytes, mostly lists of codes | 16% |
| Levels of up to 16 members | 12% |
| Other levels | 10% |
| The levels that cut fragments, mostly dates | 6% |

## What failed, or wasn't built

| Idea | Why not |
|---|---|
| Counts and sums sharing one vector addition | In a loop by itself, two lanes took 0.47 to 0.51 ns a row and four took 0.63 to 0.73, with the best number of copies of each cell. One scalar lane takes 0.31 to 0.39, and already has a count and a sum |
| Four bits for small levels; sparse arrays | They would save 6% and about 3% of the lines. They might still pay at the year's end, by the room that they leave in the cache |
| A period as a stretch of each tile | It could save at most 5% of the lines, and needs a table of starts for each day and tile |
| An index for rare members | It could save at most 16% of the lines, for twice a column's bytes in a cache that is already short |
| Fetching only the first line of each page | No better than fetching nothing |

## What to try next

The year's end comes first. Match a filter against an uncached block's planes, as the old scan did, rather than unpacking and translating it. Then keep measures in three bytes, and small or sparse levels in fewer.
For small runs, ask for all their columns' views at once, so that the misses overlap.

## On a quiet machine

Commit 0cb67954 and 0.3.1 took turns on idle Zen 3 cores, which have only AVX2, after a warm-up each. The benchmark had `--nodes 3 --seed 771305218 --sections cost --no-learning --statements 800`. Every answer was right.

| Nodes' CPU, ms a statement | Day one, 0.3.1 | Now | Year end, 0.3.1 | Now |
|---|---|---|---|---|
| `hard` | 20.2, 20.5, 19.5 | 19.4, 18.8, 20.5 | 49.5, 54.2, 50.6 | 57.5, 55.2, 57.7 |
| Dashboards | 14.9, 15.8, 13.6 | 11.4, 12.7, 11.8 | 46.0, 43.5, 43.0 | 55.7, 59.3, 57.3 |
| Across visits | 23.5, 20.7, 22.6 | 25.2, 23.9, 24.3 | 53.5, 54.8, 56.5 | 65.0, 65.7, 64.0 |
| Ad hoc | 28.7, 28.7, 27.5 | 28.1, 28.5, 30.0 | 59.7, 58.5, 58.8 | 82.0, 97.5, 84.2 |
| Wide groups | 62, 57, 56 | 68, 67, 66 | 125, 122, 118 | 159, 155, 154 |
| Wide tops | 327, 315, 307 | 349, 303, 301 | 508, 502, 498 | 493, 408, 418 |
| Last week | 6.9, 7.2, 7.9 | 1.6, 1.3, 1.4 | 18.2, 21.8, 19.5 | 4.0, 2.8, 3.7 |
| One load, s; bytes a fact | 24.0; 92 | 24.3; 73 | 56.3; 80 | 57.7; 73 |

By medians, `hard` costs 0.96 and **1.13** of 0.3.1. [Before tiles](one-store.md#on-a-quiet-machine) it cost 0.85 and 0.81, on another seed. So with AVX2 whole statements have become dearer at both densities, by more than
the replays on a crowded machine showed. The cause wasn't profiled there. The likeliest is that an uncached column must be unpacked before it is filtered, where the old scan matched its planes.
