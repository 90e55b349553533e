# Serving queries when memory is short

The first run under a real limit collapsed. With 30 million rows (2.9 GB a copy, 8.6 GB in all), five
nodes on one quiet machine and 250 clients, we served 556 queries a second with plenty of memory, 41
with 8 GiB free, and 6.5 with 4 GiB. At 4 GiB a query read 310 MB, and the disk was saturated at
2 GB/s. The [earlier imitation](mapped-files.md), which dropped whole files, had not shown this.

## Four causes

**All three copies were queried.** From a cold start on 10 million rows, 64 clients made the nodes
read 2,748 MB in 4 s, which is all of it. Kept to first holders, they read 877 MB. So the workload
touches nearly every column within seconds, and what matters is how often it touches each.

**Paging was inferred from major faults.** That was our wrong guess. With sections announced, the same
cold start took no major fault at all, so the remedy removed its own signal, and two reviews later the
node went back to reading 8 MiB for each fault. A node now compares the bytes stored with the memory
left for caching, which reading less doesn't change.

**A stray fault still read 8 MiB.** Advice doesn't refresh a page that is already cached, so it can be
evicted between being announced and being used. `MADV_RANDOM` makes that fault read one page. We had
rejected it, because Linux then ignores the mapping's accesses when it chooses what to evict. That is
true, yet it won one trial clearly and tied the other. Only queries' mappings get it, since compaction
and repair read whole files.

**Heap copies of bitmaps had no limit.** Each sparse column's bitmap is copied at first use, so that a
[read error](mapped-files.md) can't lead a scan out of bounds. That is a bit for each row and column,
which the kernel can't evict, so a large enough table would have ended the process.

| Option for the copies | Verdict |
|---|---|
| Keep only the ranks, and make the kernels safe against zeros | Not built: every kernel would have to distrust its counts. |
| A cache with eviction | Not built: every scan would count references on shared lines. |
| Keep them up to an eighth of the node's memory, and let each scan copy the rest | Chosen. Popular columns come first by themselves, and nothing changes while they fit. |

First come is not always most used, but being wrong costs little. Keeping none at all took 12.0 ms of
user CPU a query against 11.1 (10 million rows, busy machine).

## Under a real limit

`experiments/paging/trials.py`, on the quiet machine: a cold start, 8 s of warm-up and 16 s measured,
once each. No query failed, and answers were not compared. One run can't tell apart figures within
a tenth or so, and the shares of the first two fixes were not measured apart.

| Rows | Free | Variant | Queries a second | p99 | Disk, MB/s | Files cached, MiB | Nodes' heaps, MiB |
|---|---|---|---|---|---|---|---|
| 30 million | 8 GiB | chosen | 491 | 0.70 s | 28 | 5,551 | 1,539 |
| 30 million | 4 GiB | chosen | 411 | 0.85 s | 227 | 2,106 | 1,176 |
| 30 million | 4 GiB | without `MADV_RANDOM` | 231 | 3.7 s | 1,164 | 1,367 | 1,246 |
| 30 million | 4 GiB | no bitmaps kept | 406 | 0.86 s | 250 | 2,235 | 896 |
| 30 million | 4 GiB | no hedges | 360 | 0.89 s | 325 | 1,974 | 1,174 |
| 30 million | 3 GiB | chosen | 106 | 3.4 s | 1,326 | 1,325 | 801 |
| 60 million | 5 GiB | chosen | 132 | 2.7 s | 1,031 | 3,202 | 1,188 |
| 60 million | 5 GiB | without `MADV_RANDOM` | 138 | 2.7 s | 1,016 | 3,366 | 1,180 |
| 60 million | 5 GiB | every use marked | 120 | 3.3 s | 886 | 3,111 | 1,181 |
| 60 million | 5 GiB | one use in four marked | 169 | 2.2 s | 585 | 3,108 | 1,268 |

With 60 million rows in 5 GiB, on another seed, we had served 0.35 a second, and ClickHouse 7.
`experiments/paging/variants.patch` has the switches for `MADV_RANDOM` and for marking.

We had suspected hedges of filling the cache with second copies. Turning them off gained nothing.

The 250 PostgreSQL backends held about 620 MiB throughout. One that we looked at had 2 MB of its own,
three quarters of it heap, so we left them.

## What a better eviction policy could give

`experiments/paging/policies.cc` replays one node's announced reads, from 8,672 queries on 10 million
rows. A query announces 5.9% of the data. The share that it would read from disk:

| Cache, as a share of one copy | Oldest out | Least recent out | Most used kept, with hindsight |
|---|---|---|---|
| 10% | 4.24% | 4.20% | 2.99% |
| 20% | 2.84% | 2.57% | 1.68% |
| 35% | 1.47% | 1.05% | 0.65% |
| 50% | 0.67% | 0.37% | 0.22% |
| 70% | 0.16% | 0.05% | 0.03% |

Room matters more than policy: going from 35% to 50% gains as much as hindsight does. That is why we
didn't build a buffer pool.

`MADV_POPULATE_READ` marks pages as used even under `MADV_RANDOM`: on a test file, two calls made all
1,024 pages active, and plain reads made none. Marking one announcement in four favours popular
columns, and halved the bytes read for each query in the trial above. We haven't adopted it. It is one
run, marking every use gained nothing, and where everything used is cached it raised system time from
1.8 to 3.4 ms a query, beside 12 ms of user time. It is the next thing to try, perhaps only while the
disk is busy.

## Freed memory

After a load of 10 million rows each node held 1.2 to 1.4 GB. While two clients queried, that stayed
for 50 s and then fell to 0.2 GB, so it was the allocator's delay and no leak. With `memory_mib = 409`,
the peaks were:

| Freed memory goes back | Peak of each node |
|---|---|
| after 30 s | 680 to 798 MiB |
| after 100 ms | 506 to 533 |
| at once | 408 to 455 |
| after 30 s, or 100 ms once over 3/4 of the limit (chosen) | 538 to 600 |

Returning it at once took the load 21 s against 10 to 12, on a busy machine. What remains above the
limit is one run being built, which [can't be divided](../docs/internals/building.md), and what is freed between
two reviews.

## Left as it is

- Announcing takes a tenth of a node's CPU when one copy fits and three don't, though nothing is then
  read. Skipping it while no faults occur would bring back the signal that misled us.
- Whole sections are announced even if most fragments are pruned, since checksums cover whole sections.
- A disk with a small read-ahead, spinning disks and container limits were not measured.
