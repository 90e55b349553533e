# The benchmark's runs up to 0.2.0

Every run here is of the `mixed` workload on the ordered shape, by `make bench` as it then was: no warm-up on other
statements, and the peers timed for twice as long as Shellcube. [The hard mix](hard-mix.md) says why that workload is too kind.

| Machine | Processor | Vectors |
|---|---|---|
| A | AMD EPYC, Zen 3 | AVX2 only |
| B | AMD EPYC, Zen 5 | AVX-512 |

Both are virtual machines with 32 cores, 125 GB and one disk, and ran nothing else. Their hosts are
shared, so single runs differ by up to a third. Each sitting on A had a fresh machine, and those that
recorded their processor had this one. Unless a figure says otherwise, its seed was not used for
tuning, every answer behind it was checked, none was wrong, and no statement failed.

**A gain sets Shellcube's worst run against the better peer's best.**

## The mixed workload

With 10 million rows and 250 clients:

| A, commit 198edff, seed 137 | Shellcube | ClickHouse | DuckDB | Gain | Aim |
|---|---|---|---|---|---|
| Queries a second | 1,669; 2,123; 1,993 | 68.9; 86.8; 81.3 | 61.8 | 19.2x | 20x, **missed** |
| p99, ms | 213; 169; 180 | 5,099; 4,008; 4,267 | 7,650 | 18x | 10x |
| Load, seconds | 4.4; 3.6; 3.6 | 10.8; 10.3; 10.4 | 52.5 | 2.3x | 2x |
| One copy, MB | 919 | 3,047 | 3,492 | 3.3x | 1x |

| B, commit 198edff, seed 227 | Shellcube | ClickHouse | DuckDB | Gain |
|---|---|---|---|---|
| Queries a second | 2,791; 2,712; 2,741; 2,667 | 103; 102; 106; 98.8 | 64.6 | 25.2x |
| p99, ms | 133; 133; 134; 134 | 3,344; 3,351; 3,246; 3,440 | 7,497 | 24x |
| Load, seconds | 3.3; 3.3; 3.9; 4.1 | 12.3; 11.9; 11.5; 12.1 | 53 | 2.8x |
| One copy, MB | 918 | 3,046 | 3,495 | 3.3x |

**On A, throughput misses 20x by this measure.** The engines took turns, and both were slowest in the
first round. Round by round, Shellcube served 24.2, 24.4 and 24.5 times as much as ClickHouse.

The earlier commit 46a3c7a, which has no row lists, ran in the same rounds and served
1,575, 1,722 and 1,946. By medians 198edff serves 1.16 times as much, but the ranges overlap, so these
runs don't establish a gain. [The journal](baseline.md) compares earlier commits.

| A, commit ac27bf8, seed 113, one run | Shellcube | ClickHouse | DuckDB | Gain |
|---|---|---|---|---|
| Cold start, queries a second | 1,479 | 56.1 | 54.0 | 26x |
| Result cache on, queries a second | 31,241, p99 12 ms | | | |

![Latency against load](../docs/latency.svg)

The plot is of ac27bf8 too. In its five-second runs with fewer clients, the peers did better than
with 250: ClickHouse served 93.7 a second to 64 clients, and DuckDB 85.6 to 16. Against 93.7,
198edff's worst run would be 17.8x, and its median 21.3x.

| 30 million rows: A, ac27bf8, seed 101, one run | Shellcube | ClickHouse | DuckDB | Gain |
|---|---|---|---|---|
| Queries a second | 721 | 29.6; 29.7 | 20.2 | 24.2x |
| p99, ms | 525 | 12,144; 11,906 | 20,656 | 23x |
| Load, seconds | 9.3 | 32.6; 31.0 | 223 | 3.4x |
| One copy, MB | 2,764 | 9,126 | 10,472 | 3.3x |

ClickHouse's first figures are from the same sitting. Its second, and DuckDB's, are from another.

## Each class

The aims are 5x with 250 clients, 2x with one, and under 2 ms for a mini-cube. `first_rows` **misses** the
second, and `drill_through` only just meets it.

On A, 198edff and ClickHouse ran each class once on 10 million rows, in the first and slowest round
above. DuckDB didn't, so "earlier peer" is the better of DuckDB and ClickHouse in the sitting of
ac27bf8, on another seed. Each gain is against the better of the two columns.

| Class | Queries a second | ClickHouse | Earlier peer | Gain | One client's median, ms | ClickHouse | Earlier peer | Gain |
|---|---|---|---|---|---|---|---|---|
| `drill_down` | 1,821 | 79.6 | 102 | 17.9x | 2.9 | 40.1 | 11.9 | 4.1x |
| `dashboard` | 1,745 | 86.2 | 84.2 | 20.2x | 2.5 | 38.5 | 13.5 | 5.4x |
| `cohort` | 1,863 | 70.3 | 73.4 | 25.4x | 3.1 | 59 | 26.8 | 8.6x |
| `ad_hoc` | 1,323 | 54.6 | 68.4 | 19.3x | 3.2 | 57.2 | 21.2 | 6.6x |
| `mini_cube` | 18,070 | 231 | 258 | 70.0x | 1.2 | 20.9 | 8.1 | 6.5x |
| `across_visits` | 1,420 | 40.3 | 45.1 | 31.5x | 3.6 | 95.9 | 46.7 | 13.0x |
| `per_participant` | 1,679 | 48.6 | 52 | 32.3x | 3.5 | 56.5 | 29.7 | 8.4x |
| `level_expr` | 1,374 | 76.3 | 82 | 16.8x | 5.2 | 44.6 | 25.3 | 4.9x |
| `measure_expr` | 977 | 63.2 | 99.6 | 9.8x | 4.9 | 33 | 22.3 | 4.6x |
| `statistics` | 862 | 90.9 | 112 | 7.7x | 4.7 | 37 | 29.4 | 6.3x |
| `window` | 1,574 | 63 | 75.6 | 20.8x | 4.2 | 36.3 | 17.8 | 4.3x |
| `own_table` | 1,961 | 67.7 | 115 | 17.1x | 3.5 | 41 | 17.4 | 5.0x |
| `top_n` | 307 | 8.98 | 28.2 | 10.9x | 15.9 | 184 | 51.4 | 3.2x |
| `drill_through` | 6,285 | 188 | 401 | 15.7x | 2.5 | 24.3 | 5.49 | 2.2x |

The other five classes ran once on B, beside both peers:

| Class | Queries a second | Better peer | Gain | One client's median, ms | Better peer | Gain |
|---|---|---|---|---|---|---|
| `nested_cohort` | 1,415 | 31.6 | 44.7x | 3.7 | 110 | 29.5x |
| `mode` | 789 | 54.7 | 14.4x | 5.3 | 31.6 | 5.9x |
| `view` | 1,523 | 76 | 20.0x | 3.5 | 42.6 | 12.0x |
| `prepared` | 6,475 | 321 | 20.2x | 2.0 | 6.8 | 3.5x |
| `first_rows` | 8,924 | 1,669 | 5.3x | 2.1 | 2.3 | **1.1x** |

The slowest statements of `mode` are no quicker than DuckDB's: with 250 clients, p99 was 3.8 s against 3.6.

On 30 million rows, ac27bf8 ran each class once, and so did the peers, in another sitting:

| Class | Queries a second | Better peer | Gain | One client's median, ms | Better peer | Gain |
|---|---|---|---|---|---|---|
| `drill_down` | 784 | 42.6 | 18.4x | 3.8 | 27 | 7.2x |
| `dashboard` | 739 | 32.3 | 22.9x | 5.7 | 42.2 | 7.4x |
| `cohort` | 509 | 23.8 | 21.4x | 5.4 | 69.6 | 12.9x |
| `ad_hoc` | 655 | 24.8 | 26.4x | 4.4 | 52.2 | 11.8x |
| `mini_cube` | 11,306 | 98.7 | 114.5x | 1.1 | 15.2 | 14.2x |
| `across_visits` | 373 | 13.8 | 27.1x | 6.5 | 125 | 19.1x |
| `per_participant` | 414 | 15.8 | 26.2x | 6.7 | 145 | 21.6x |
| `level_expr` | 365 | 28 | 13.0x | 8.9 | 60.3 | 6.7x |
| `measure_expr` | 339 | 27.8 | 12.2x | 6.0 | 54 | 9.0x |
| `statistics` | 341 | 45 | 7.6x | 7.0 | 59.4 | 8.5x |
| `window` | 486 | 32.5 | 14.9x | 5.5 | 46.1 | 8.4x |
| `own_table` | 474 | 21.1 | 22.5x | 5.7 | 33.7 | 6.0x |
| `top_n` | 106 | 7 | 15.1x | 27.9 | 142 | 5.1x |
| `drill_through` | 2,603 | 197 | 13.2x | 2.6 | 10.6 | 4.0x |

## Data larger than memory

| 60 million rows in 5 GiB: A, one run each | Stored, GB | Queries a second | p99, s | Read, MB/s |
|---|---|---|---|---|
| Shellcube a165605, seed 1, **answers not checked** | about 17, in three copies | 132 | 2.7 | 1,031 |
| ClickHouse, seed 103, ZSTD | 18 with LZ4 | 6.95 | 39 | 813 |
| DuckDB, seed 103 | 21 | 4.96 | 35 | 1,477 |

That is 19x, but from three sittings, and Shellcube's figure is from `experiments/paging/trials.py` on
the tuning seed. In `tight` itself, with answers checked, ac27bf8 served 180 a second on 30 million rows
(8.3 GB in three copies) in 3 GiB, with a p99 of 2.3 s. That is six times what ClickHouse serves with
all the memory. Each of the ten disk folders served 8 to 11% of the bytes, though all are on one device.

## Ten times the rows

| A, commit 457bb91, seed 107, one run | 10 million | 100 million | Ratio |
|---|---|---|---|
| CPU a query, ms | 20.9 | 207 | 9.9x, where the aim is at most 10x |
| A mini-cube's answer, ms | 1.17 | 1.50 | 1.3x |
| Load, seconds | 3.9 | 35.8 | 9.2x |
| One copy, MB | 919 | 9,059 | 9.9x |
| The largest node's peak memory, MB, of 13,000 allowed | 1,492 | 4,434 | 3.0x |

One run can't tell 9.9x from a miss, or a mini-cube's 1.3x from flat.

## Nightly batches

On B, one run of commit 36e3e7d with seed 223 served 2,988 queries a second after 100 batches on 10
million rows, against 3,400 for the same rows loaded at once: 1.14x, where the aim is within 1.3x. The
first ten nights took a median of 0.26 s to load, and the last ten 0.25 s.
