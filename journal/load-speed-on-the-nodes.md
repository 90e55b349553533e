# Where a load's time went on the nodes

The test: 10 million rows of 140 dimensions, from 80 Parquet files, into five nodes on one 32-thread
AMD EPYC virtual machine. The machine was busy throughout (load 21 to 113), so wall time meant little
and the measure is CPU seconds, user plus system. Repeats differed by about 10%.

| Step | Nodes | Loader | A node's peak memory |
|---|---|---|---|
| First working version | 62 + 34 | 28 + 9 | 3.1 GB |
| mimalloc really in use | 63 + 34 | 35 + 10 | 3.3 GB |
| One build for each core, not two | 57 + 30 | 33 + 7 | 3.2 GB |
| Chunks decoded straight into one set of facts | 51 + 25 | 29 + 7 | 2.4 GB |
| The cubes' measures folded in vectors, and a smaller layout | 26 + 21 | 31 + 6 | 2.2 GB |
| Several values packed in one write, and a faster Parquet reader | 25 + 25 | 16 + 6 | 2.4 GB |

The last two rows include changes to the cubes and the reader made at the same time.

## Wrong guesses

**That the allocator was the cause of the page faults.** The profile showed glibc's `_int_malloc`,
although every program linked mimalloc: conda-forge's build replaces nothing by itself. That was worth
fixing, but it saved nothing here, and neither did `MIMALLOC_PURGE_DELAY=5000`: system time stayed at
30 to 34 s. The nodes simply touched 16 GB of fresh memory, and the cure was to touch less.

**That half as many builds at once would halve the memory.** The peak hardly moved, and it took several
experiments on the allocator to see why: the table had 32 slices, not 64, so all were built at once
either way. The peak fell only when chunks stopped being decoded one by one. A chunk lists its own
members, so the decoded chunks were about as large as the facts that they joined into. The decoder now
reads all of a slice's chunks in step, one column at a time, and holds nothing but the result.

**That huge pages had been tried.** `MIMALLOC_ALLOW_LARGE_OS_PAGES=1` changed nothing, but
`/proc/vmstat` later showed that it had given hardly any. With the whole heap advised as huge, the
nodes' system time was 54 s for a first load and 13 s for a second, against 19 and 18 without. The
host seems to take back free huge pages, and to be slow to return them. An idle node also kept 58 MB,
not 35. So they stay off, though a machine that owns its memory would probably gain.

## Small things that were large

- Renumbering a chunk's members was 16% of the loader. Its loop had no branch, but each row loaded the
  entry that the row before had just stored whenever both had the same member, which in a mostly NULL
  dimension is nearly always. Marking, listing and looking up in three passes halved its share.
- The run builder read `codes[members[order[row]]]`, which took 59% of the time spent on a dimension:
  the members came from memory in random order. It now looks up in the members' own order, and then
  permutes what is in cache.
- GCC did not vectorise a plain loop of `std::min` and `std::max` inside Highway's target regions.

## What is left

On the nodes, 17% is the kernel clearing pages, mostly for the page cache, at about 3 ms a MB. That
is far slower than clearing memory, so it is probably the host supplying pages to the virtual machine.
Direct writes would avoid it, and make the first queries of each new batch wait for the disk. They
were not tried. Other page faults are about as much again: 5.6 GB of them are the facts' 32-bit members, which 16
bits would usually hold. The cubes are a quarter.

Feeding and building don't overlap, because a run is sorted and so needs all its rows. Both phases
use every core, so an overlap could win only their tails.

## The disk is the floor

CPU seconds hid something. On a quiet machine the best load took 5.8 s, 3.4 s of it building, though the
builders' CPU would fit in under 2 s. Three copies are 2.7 GB, all on this machine's one disk, which
took 1 GB/s of direct writes when busy. And the disk was idle until every run and cube had been
computed. So the run is now made first, and is written while the cubes are built; writeback starts
every 4 MiB; and a builder's own copy skips the network. The machine was too busy to time the result.

## Queries during a load

Build threads have a niceness of 10, not 19: at 19 a busy core would give them about 1.5% of its time,
and a nightly load could miss its night. With 250 closed-loop clients on 10 million rows, three loads of
a million rows took 3.5 to 4.8 s each. The p99 was 928, 505 and 682 ms during them, and 713, 513, 518
and 965 ms in the four quiet windows around them. Other work on the machine (load about 80) moved it
more than the loads did, so this shows only that there is no large effect.

## Memory after a load

An idle node should be under 50 MB, but 25 s after a load one still had 59 MB, and 8 s after a larger
one 144 MB. Calling `mi_collect` was not enough. With transparent huge pages allowed, mimalloc returns
only whole 2 MiB pages, and a few live blocks held dozens. Returning 64 KiB at a time, and collecting
once the process is idle, gives 32 MB.

## A few runs at a time

Each run was built by one thread, and a node built all of its runs at once. So the disk had nothing until
every run was nearly done, and no run could reuse another's memory. At 30 million rows the memory gate
admitted three runs on a node with seven threads. Now a run's columns are decoded, sorted and encoded by
all the node's threads, two runs at a time, and only the last copy into the file is serial. The bytes are
the same.

Three alternate loads of 10 million rows, on 24 cores at a load of 80 to 97. They include the sparse chunks of
[staging.md](staging.md) and the next section.

| | Loader's CPU seconds | Nodes' | Nodes' peak memory | Page faults |
|---|---|---|---|---|
| Before | 22.6, 23.7, 23.5 | 48.7, 42.4, 49.3 | 10.1 to 10.6 GB | 2.6 million |
| After | 20.7, 20.5, 19.9 | 42.0, 43.5, 42.5 | 6.5 to 6.6 GB | 1.7 million |

On a quiet 32-core machine, one run each, the benchmark's load fell from 4.9 to 3.9 s for 10 million rows, and
from 49 to 36 s for 100 million, where a node's peak memory fell from 9.1 to 4.4 GB. The earlier figure of
24.3 s for 30 million rows did not recur: the same release took 14.4 s, which is linear. In another sitting the new
code took 4.9 and 5.2 s for 10 million rows and 11.5 s for 30 million. Its loader used over twice the CPU that it
does here, for no reason that I found. The cores were full while building, but two thirds of them stood idle for
0.4 s after the first pieces were read, so a feeder may now have more in flight. Run alternately
with the release, a build of about that time took 4.39, 3.94 and 3.76 s against 6.26, 5.05 and 4.55.

Two guesses about that loader's CPU gained nothing here. Pieces of half the rows cost 13 to 28% more user time,
since each reads the dictionaries again. Decoding Parquet pages and surveying a run's columns in blocks that
stay in cache (`experiments/block-wise-load`, a patch on 9393c17) took 16.5 and 16.7 s to read and encode, against 16.3 and
16.8, with 22 cores at work. It was not timed on 32 quiet cores, where memory may be the limit.

The disk is less of a floor than it seemed. A gigabyte in 36 synced files took 0.5 to 1.0 s, and the device
was busy for about half a second of that. Direct writes took 0.8 to 1.0 s, though with a tenth of the CPU.
Reserving the space first, or syncing only at the end, changed nothing.

## The cubes' inner loop again

A row is folded into a cell of 256 bytes for each of 101 groups, which took about 10 ns a fold. In
isolation, with 130 cells in the nearest cache, it takes 4.2 to 5. Keeping the row in registers for four
groups gave 3.2 to 3.9, and sorting a block by cell to add in registers 4.2 to 6.8. So only the misses were
worth chasing.

Most groups have the year as an axis, and a run is sorted by it. The run builder had to permute every column
anyway, so it now permutes the facts themselves, and the cubes get that order free.

| Rows in the run's order, cells found by the block | Cubes, µs a row |
|---|---|
| (before: arrival order, and each row's cell kept for 32 groups) | 1.6 to 2.1 |
| all 101 groups in one pass, no prefetching | 3.7 to 4.1 |
| the same, prefetching cells | 2.2 to 3.2 |
| 16 or 32 groups a pass, prefetching cells and members | 1.2 to 1.8 |

I had expected one pass to win, since a year's cells are 3 MB in all. On a busy machine nothing outside a
core's own cache stays anywhere. Turning rows into records 32 or 64 at a time gained nothing either.

## Keeping within a small limit

A run was built whole, so with `memory_mib = 409` a load of 10 million rows peaked at 538 to 600 MiB. Building a
dimension at a time was worked out on paper: measures, order and the file itself would still take about half, so it
bounds nothing. Nodes now cut runs to fit, and tell the controller, which would otherwise join them again at once.
Compaction and erasure also free each dimension as they copy it, where they held the facts twice.

| The five nodes' peaks, MiB | Load | Withdrawal |
|---|---|---|
| Runs cut to fit | 441 to 500 | 495 to 537 |
| And freed memory returned at once, always | 311 to 384 | 289 to 302 |
| And freed memory returned after each large build (chosen) | 377 to 418 | 337 to 407 |

So what was in use already fitted, and the rest was the allocator's reserve. The price of small runs on scans was not measured.
