# Reading mapped files safely, and when they don't fit

Queries read runs through `mmap`, and verify each section once. That leaves two problems.

## Bytes that change after they were verified

A read error under `mmap` is a SIGBUS, which would take the whole node down for one bad sector. Worse,
a write by another program shows through the mapping at once, after the checksum has passed.

| Option | Why not |
|---|---|
| Verify on every use | Queries often read a small part of a section, and would have to read all of it. |
| Read into our own cache | It must be sized against the page cache, and is empty after every restart. |
| inotify, or `fstat` after the scan | A system call for each query or file, and inotify tells only after the write. |
| A read lease | Chosen. The kernel holds the writer in `open` until our signal handler has run. |

Only the last was built. Its handler, and the one for SIGBUS, clear a flag on the mapping, and a query
loads that flag after scanning. The cluster tests flip bytes in, and truncate, files that running
queries have already verified, on two of three nodes at once.

At first a flag was all: the query's answer would be discarded anyway, so it seemed not to matter what
it read. The test passed for an hour, and then two nodes died of a corrupt heap. The kernels had come
to keep counts from verified bitmaps, and zeros in their place sent them out of bounds. Now the lease's
handler swaps the mapping for a private copy before it lets the writer in. A real read error has no
bytes to copy. Leaving the scan from the signal handler would need scans that own nothing while they
read, and stopping the node would let one bad sector take it down. Instead, the few bitmaps that say
where other data is are copied to the heap at first use. Zeros in the rest are harmless until the
answer is discarded.

A broken lease doesn't prove damage. Setting the file aside at once would let a harmless `touch` of
every disk remove all three copies, so it is set aside only if its hash is wrong.

A lease does not cover a device that returns other bytes, with no error, for a page that was evicted.
For that, sections are verified again once a scan of their shard has read from a disk
(`src/node/storage/reread_guard.h`). The scrub uses `O_DIRECT`, since one through the cache would only verify
the cache.

## Data larger than memory

The test machine's disk has a read-ahead of 8 MiB, and a fault reads that much around its page. Runs
were 28 MB, and a query uses a few of their 380 columns.

No real memory limit was set. `experiments/paging/evict.py` dropped whole files in turn, to hold 2,680
MB of runs to a budget. The machine was very busy (load 44 to 76), and the evictor often fell behind, so
the cache actually held is given too. The mixed workload on 10 million rows, after 2 s of warm-up:

| Clients | Budget | Reading | Cached at the end | MB read a query | Queries in the run |
|---|---|---|---|---|---|
| 2 | 600 MiB | plain faults | 590 | 230 | 38 |
| 2 | 600 MiB | sections announced | 868 | 15 | 375 |
| 2 | 1,500 MiB | plain faults | 2,031 | 17 | 465 |
| 2 | 1,500 MiB | sections announced | 1,478 | 29 | 112 |
| 64 | 600 MiB | plain faults | 599 | 427 | 72 |
| 64 | 600 MiB | sections announced | 1,715 | 4 | 1,657 |

No pair had equal caches, so these show an order of magnitude and no more: with a quarter of the data
in memory, plain faults read hundreds of megabytes a query.

Announcing each section with `MADV_WILLNEED` costs system calls even when everything is cached: 19.7 ms
of CPU a query against 17.0. So at first a node did it only while it was taking major faults, and
without `MADV_RANDOM`. Both choices [failed under a real limit](short-memory.md).

For a cold start with enough memory, neither way is clearly better. In the first 2 s, 64 clients got
683 and 749 answers with plain faults, and 869 and 1,005 with sections announced, at a load of 31 to 35.
Either way nearly all the data was cached by then, and all ten disks were read evenly.
