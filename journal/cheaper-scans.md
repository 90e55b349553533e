# What was left in a scan

With 250 clients, 400 one-core nodes are short of nothing but CPU, and [p99 follows the mean](one-budget.md#four-hundred-machines). The aim needs a statement to cost 0.56 of what it did.
**That is missed by far.** No function has 5% of a node, and most of the rest is near what this design allows.

## Where the time is

Three one-thread nodes of 2,048 MiB had 11.25 million facts and 1,088 learned cuboids, on a virtual Zen 5 at a load of 80 to 180 on 32 cores. The classes ran alone for 2.5 s each, on caches that were 15 s old.

| Class | Nodes' CPU, ms a statement | Share of `day` |
|---|---|---|
| Dashboards; drill-downs | 5.6; 7.9 | 17%; 20% |
| Cohorts; across visits; ad hoc | 8.2; 14; 16 | 8%; 10%; 14% |
| Wide groups; wide tops; tops of a hierarchy | 59; 131; 26 | 8%; 17%; 2% |
| An analyst's own function; a long list of ids | 289; 36 | 3%; 0.4% |

| Work, in a replay of the nodes' scans | Share |
|---|---|
| Choosing the rows of each column, with the wait for memory | 17% |
| Adding to totals; minimums and maximums; distinct counts | 11%; 3%; 6% |
| Copying, verifying and unpacking what the cache lacks | 12% |
| Filters | 10% |
| Tops' hashes; numbering groups | 7%; 3% |
| Each slice's views and allocations | 7% |
| Some 260 functions, of under 0.3% each | 22% |

A scan took 0.77 ns a fact, and chose a sixth of them. It reads about 4.3 bytes a fact, which is 0.2 ns at 3 ns a line, and a chosen row needs about 1.5 ns of scalar updates, which is 0.26 ns a fact.
So the roofline is 0.3 to 0.45 ns, by how well those overlap. With only AVX2 a scan took 1.16 times as long.

## What each change gained

`experiments/scan_replay/in_turns.py` replayed 2,000 scans of `hard` after 2,000 to 5,000 others, on a third of 32 slices each, with 95 bytes of cache a fact. Every answer had the earlier build's digest.
**Each figure is one run.** Equal builds differed by 1%, and by 4% in the smaller classes.

| Change | CPU | Where |
|---|---|---|
| A formula's and a set's tables are made once for a scan, and not for each block or slice. A sparse map is hashed | none for `hard` | An own function took 142 ms, not 289, and a list of ids 27, not 36. Those runs were not in turns |
| A cache of 140 bytes a fact; of 285 | 0.94; 0.94 | So a node now takes two thirds of its machine, not half, which is 127 bytes |
| The next stored block is fetched into the first-level cache, not the second | 0.98; 0.97 with AVX2 on the shuffled shape | 0.95 for scans that choose under 1% |
| A pass fetches all its columns' views at once | 0.98 | 0.95 to 0.96 for the same |
| Minimums and maximums test only rows that pass a bar, or whose group is short of it | within the noise | Their share of the profile fell from 2.8% to about 1.9% |
| A level's new code is numbered without hashing its label | within the noise | 0.92 for distinct counts of many groups |
| Reused lists of words, flags set from the first-level cache, and fewer readings of the clock | about 0.98, by difference | |

Without the larger cache, all of them together took 0.93 on the shuffled shape with AVX2.

## On a quiet machine

**The total is about 5%, and whole nodes showed none of it without the larger memory.** Commit 2e514e3d and these changes took three turns on idle EPYC cores, with fresh seeds.
Each served 6,000 statements of `day` to 100 clients, after 9,000 others, with its own learned cuboids. Every answer had the same digest, and none failed.

| Nodes' CPU, ms a statement | Ordered | Shuffled |
|---|---|---|
| Before, with 2,048 MiB | 11.2, 11.1, 12.9 | 11.1, 11.4, 12.6 |
| Now, with 2,048 MiB | 10.9, 11.2, 11.5 | 11.2, 11.2, 11.6 |
| Now, with the new default of 2,730, which always ran second | 10.9, 10.6, 10.5 | 10.9, 10.8, 10.7 |

By medians that is 1.00 and 0.99, and with the memory 0.94 and 0.95. The earlier build's own runs differed by 16%, which is more than the replays' gain.

Replays in turns are steadier. These are three runs of 1,600 scans of `hard`, on idle Zen 3 cores, which have only AVX2. Every answer had the same digest.

| Build | CPU over that of 2e514e3d |
|---|---|
| 2e514e3d again | 1.02, 1.00, 1.00 |
| Now | 1.02, 0.98, 0.97 |
| Now, but with stored blocks fetched into the second-level cache | 0.99, 1.00, 0.98 |
| Now, with 127 bytes of cache a fact, not 95 | 0.95, 0.96, 0.93 |

So there the code gains about 2%, where the crowded Zen 5 showed 4 to 7%. Most of the changes spare misses, which a crowded machine probably overprices.

## What failed, or wasn't built

| Idea | CPU, or why not |
|---|---|
| A queue of 8,192 lines to fetch, not 3,072; a first burst of 48, not 24; blocks of 256 words | 1.00; 1.00; 1.02 |
| Fetching only every other line | 1.03, and 1.05 to 1.10 for scans that choose over 10% |
| Filters that fetch 32 or 128 lines ahead, not 64; queueing the first block's own lines | 1.02; 1.02; 1.015 |
| No fetching while rows are chosen; twice as much; bands of 32,768 rows | 1.01; 1.00; 0.99 |
| Stored blocks fetched two ahead, in two halves, or with the next page | 0.98 and 1.00; 1.00; 1.00 |
| One pass for many waiting statements | [Built before](row-order.md#one-pass-for-several-queries), for no gain |
| A vector sum for the commonest group, and a scatter for the rest | 0.7%, by a count of instructions |
| Measures in three bytes | 0.6%, by their share of the lines. So no stored layout changed |
| Keeping a build's own runs out of the cache | They take at most 140 MB, by arithmetic, and a night that unpacked them for each cuboid would be longer |

The wrong guess was that the fetching had slack, since halving it cost so much. Every other setting of it was already as good as any.

## Lanes and disks

- A scan's lanes are merged in pairs as they end, each pair on the thread that ended later. The last thread had merged them all. A busy node gives few scans a second lane, so this can only shorten a wide answer on an idle one.
  **It didn't show:** alone on nodes of eight threads, a `wide_groups` statement took 29 to 37 ms before, and 29 to 38 after.
- A disk's thread now waits a quarter of a second for the next read. A cold statement had started one for each read, about 130 in all. A test counts the threads, but the CPU wasn't timed.
