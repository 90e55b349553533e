# Giving the peers their best

A gain over a badly set up peer is worthless, so each setting was tried on the mixed workload.
All figures come from a machine that was busy compiling (load 25 to 75 on 32 threads). Wall time
meant little there, so the measure is the process's CPU time for a query. Repeats of one setting
still differed by up to 50% from one minute to the next, so only settings run side by side compare,
and differences under 15% are noise.

## ClickHouse

**Wide parts are the large effect.** At 10 million rows, compact parts cost 880 to 1,010 ms a query
and wide parts 380 to 510.

Getting wide parts took three tries:

1. Inserting them on 16 threads ran out of the 20,000 descriptors that a process may have.
2. Inserting compact parts and then `OPTIMIZE FINAL` worked at 300,000 rows. At 10 million it
   returned after exactly 120 s with no error, and with queries twice as dear as they should be. Only
   that round number gave it away.
3. Ten writers with blocks of a million rows make ten wide parts and need no merge. That is kept.
   It limits the load to ten writing threads, at about 200 core-seconds for 10 million rows.

At 30 million rows that ran out of descriptors again, since a writer keeps its last part open while it
writes the next. Blocks are now a tenth of the rows, so no writer gets a second. Nothing changes at 10
million, and 30 and 60 million load in 31 and 62 s on a quiet machine.

Then, on 2 million rows and 240 fixed statements, each run twice:

| Sort order and setting | ms of CPU a query | MB |
|---|---|---|
| region, year, drug class, compound | 82, 82 | 591 |
| year, region, drug class, compound | 68, 77 | 596 |
| year, region, date | 61, 55 | 597 |
| date | 55, 54 | 604 |
| year first, with a min-max index on the date | 53, 61 | 596 |
| the same, with the uncompressed cache | 71, 69 | |
| the same, read by `mmap` | 56, 51 | |
| the same, without the query condition cache | 55, 57 | |
| year first, uncompressed | 44, 45 | 1,185 |

And in a second sitting, sorted by date:

| Setting | ms of CPU a query | MB |
|---|---|---|
| ZSTD | 98, 77 | 339 |
| LZ4, the default | 84, 72 | 604 |
| uncompressed | 57, 71, 51, 48 | 1,188 |
| uncompressed, `mmap` | 47, 51 | |
| uncompressed, `pread` | 46, 47 | |
| the same without PREWHERE, or without checksums | 50, 50; 51, 54 | |

The first guess, the heavy region first, was the worst order: most filters on a sorted column are
periods. Sorting by participant shrinks the table by a fifth (2,390 MB against 2,998 at 10 million
rows), but queries cost 482 ms against 380.

No codec is best at both speed and size. Queries run uncompressed, and the size reported is that of
a second table with the default codec. ZSTD would be 44% smaller than that.

## DuckDB

| On the same 2 million rows | ms of CPU a query | MB |
|---|---|---|
| unsorted | 157, 159 | 1,470 |
| region, year, drug class, compound | 153, 132 | 729 |
| date | 147, 137 | 739 |
| year, region, drug class, compound | 139, 133 | 736 |
| the same, newest storage format | 137, 120 | 701 |
| the same, older format, every text column an `ENUM` | 290, 309 | 580 |

`ENUM` looked like the match for `LowCardinality`, and doubled the cost. Loading unsorted was no
cheaper (166 core-seconds against 102 to 144), so the load time reported includes the sort.

It was killed sorting 30 million rows at once in 125 GB, so it sorts a few years at a time. The first
way of cutting the years let a stretch pass its 11 million rows by most of a year, and it was killed
again at 60 million. With whole years packed under the limit, that load takes 399 s.

## The queue

At 10 million rows on 16 threads, by the number of statements let in at once:

| At once | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| DuckDB, ms of CPU a query | 571 | 554 | 528 | 499 | 506 |
| ClickHouse | | 514 | 452 | 380 | 420 |

Both do best with one statement for each thread, which is what they get.

## Short of memory

The settings that win in memory need not win here, so `tight` tries several each time. On a quiet
machine, with 60 million rows in 5 GiB, one run each:

| | At once | Queries a second | p99, s | Read, MB/s |
|---|---|---|---|---|
| ClickHouse, LZ4 | 8 | 5.94 | 33 | 1,857 |
| | 32 | 6.42 | 38 | 1,809 |
| ClickHouse, ZSTD | 8 | 6.34 | 32 | 727 |
| | 32 | 6.95 | 39 | 813 |
| DuckDB, `memory_limit` of three quarters | 8 | 4.96 | 35 | 1,477 |
| | 32 | 2.97, and it passed the allowance | 37 | 1,645 |

The disk gives about 2 GB/s. With LZ4 ClickHouse nearly fills it, and with ZSTD it doesn't, for about
the same throughput. The p99s are lower bounds, since the runs were hardly longer.
