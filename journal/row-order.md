# The order of rows in a slice, and sharing a pass

Ordering rows by hierarchy code lets a filter skip fragments. Ordering them by participant makes distinct counts cheap, and lets the third of the dimensions that never change for a person be stored once for about 30 facts. The two seemed to exclude each other.

## Both, through segments

A run is split into fragments by hierarchy, and each fragment is in participant order. A *segment* is one participant's rows in one fragment, and a dimension that is constant in every segment is stored for segments rather than rows. With no fragmentation dimension this is plain participant order. With fine fragments, segments shrink to single rows and it is plain hierarchy order. So one format could measure the whole range.

`experiments/scan_replay` rebuilt 16 runs (5 million generated facts) for each choice and replayed 1,600 recorded statements of the mixed workload that no cube answers. All five ran at the same moment on a busy machine, three rounds each:

| Fragmented by | Bytes a fact | Core-ms a query | Rows not skipped |
|---|---|---|---|
| nothing: participant order | 74.0 | 8.28, 7.99, 7.81 | 100% |
| geography, sex, ancestry, smoking | 77.1 | 8.44, 7.35, 7.29 | |
| geography, sex, time | 82.2 | 8.14, 6.72, 7.42 | 79% |
| time, geography, drug (chosen from the data) | 89.4 | 7.74, 7.71, 6.98 | 77% |
| time | 96.9 | 9.29, 8.15, 7.51 | 85% |

**The guess was that one order would win by a factor of two**, as fragmenting had in the starting design's trial. Neither does. With 140 dimensions and weak filters, the best three dimensions let a query skip only a quarter of the rows, and what that saves is spent on shorter segments. Fragmenting is about 7% quicker here and 20% larger, and the rounds of one layout differ by more than that.

The better meter of `scan-kernels.md` agrees: against time, geography and drug, participant order takes 1.07 times as long, and geography, sex and time 0.99.

Fragmenting by time, geography and drug stays, because it is the one that helps the queries a mixed average hides: last month's visits, or one region, skip most of the table, and in participant order they can skip nothing. Time alone is the worst choice for size, since it cuts every participant into many segments.

## One pass for several queries

If 250 queries are waiting, each block could be read from memory once and used by all that need it. `--together` makes queries take turns on each slice, and `--split-bits 4` cuts slices down to one block, so that the turns share the second-level cache. Side by side, in participant order:

| Unit | Queries together | Core-ms a query |
|---|---|---|
| a slice of 310,000 rows | 1 | 5.98, 5.66, 5.72 |
| | 16 | 5.81, 5.44, 5.66 |
| a block of 19,000 rows | 1 | 8.38, 8.05, 8.81 |
| | 16 | 7.34, 7.70, 6.44 |
| | 50 | 6.59, 7.94, 7.21 |

The small slices pay a run's set-up for every block, which a real shared pass would not, so compare only within a unit. Sharing a slice gains 2%. Sharing a block gains 14%, and part of that is the set-up being warm. The reason is that concurrent queries have little in common: of 380 columns they share the popular measures and not much else, and waiting for memory is only a quarter of a scan. Against that, every query in a batch would take as long as the whole batch. Passes stay separate.

That left a doubt, since the small slices distorted it. So the real thing was built (`shared_pass.patch`): passes that can be resumed, taking turns on each block of a whole slice. On 10 million facts, side by side:

| Turn | Queries together | Core-ms a query | Separate passes |
|---|---|---|---|
| 1 block | 32 | 16.4, 15.0, 16.7 | 15.5, 15.1, 15.6 |
| 1 block, each column fetched once | 8 | 17.7, 17.8, 16.8 | 17.9, 15.2, 15.1 |
| | 96 | 20.0, 19.3, 22.6 | the same |
| 4 blocks | 32 | 12.5, 11.8, 12.9 | 12.0, 11.7, 11.7 |
| 4 blocks | 96 | 15.4, 15.7, 16.1 | 16.4, 16.6, 16.1 |
| a slice | 96 | 14.7, 13.4, 16.2 | the same |

The guess was a gain of a third. The profile shows why there is none. With 32 together, the kernels that read columns did save about 3 ms. But each query's own cells, flags and objects had left the cache by its next turn, and those misses, which no prefetch foresees, cost as much: setting distinct bits went from 1% of the time to 6%.

Reusing a filter's rows between the steps of a drill-down was not built. Filters are about a quarter of scan time, which bounds the gain, and a benchmark that repeats its statements would have shown more than a user would get.
