# The benchmark's runs

## For 0.5.0

Three sittings of `experiments/release_figures.py`, each on a fresh machine of kind A (below) with a fresh seed. Each engine had three cores. The runs of a turn were at once, on separate cores, and the shuffled shape's files were in memory.
The older build went first in each pair of turns. No run was discarded. A run loads a new cluster, warms up for 25 s on other statements, runs `optimize` unless it is *plain*, and then has 4 and 20 s of unrepeated statements.
CPU time is over all 24. *Again* is the nodes' CPU when the first 600 are then run once more. Those 600 were checked against DuckDB's both times. None was wrong, and no statement failed. ClickHouse's answers were not checked.

**All three aims are missed:** 0.96 to 0.98 of 0.4.1's CPU on day one for 0.8, 0.99 to 1.08 at the year's end for 0.7, and 22 to 25 times ClickHouse for 30. Only `hierarchy_top`, which is 1% of the mix, is clearly cheaper.
The comparisons with 0.4.1 are of commits from the last two hours before the release's code, 94649d73, was complete. That commit's own day one, on another seed, is no dearer.

### Day one: c4178141 and 0.4.1 (a7d83d4d), seed 738903340

In the third pair of turns the cores waited 71 and 51 s for the host, and in the others under one.

| Run | Build | A second | p99, ms | Nodes' CPU, ms | With the gateway's | Again | Load, s | `optimize`, s |
|---|---|---|---|---|---|---|---|---|
| Ordered | c4178141 | 197; 190; 134 | 2,056; 2,818; 3,359 | 12.1; 12.5; 17.3 | 15.2; 15.7; 22.2 | 10.8; 11.1; 13.1 | 27.1; 25.8; 38.5 | 28; 29; 40 |
| | 0.4.1 | 187; 200; 132 | 2,277; 2,261; 3,359 | 12.8; 11.9; 17.8 | 15.9; 14.8; 22.6 | 11.4; 10.8; 15.0 | 30.5; 25.9; 26.3 | 37; 36; 56 |
| Shuffled | c4178141 | 187; 188; 123 | 2,343; 2,294; 3,539 | 13.1; 12.9; 18.9 | 15.9; 15.8; 23.5 | 10.8; 10.6; 14.9 | 27.9; 27.3; 40.4 | 31; 33; 42 |
| | 0.4.1 | 181; 190; 129 | 2,212; 1,999; 3,490 | 13.6; 13.0; 18.6 | 16.5; 15.7; 23.1 | 11.3; 11.0; 15.2 | 30.9; 27.5; 27.9 | 39; 38; 59 |
| Ordered, plain | c4178141 | 171; 158; 109 | 2,130; 2,589; 3,850 | 14.0; 14.8; 21.3 | 17.4; 18.6; 26.9 | 13.5; 14.2; 18.4 | 27.3; 26.5; 39.1 | |
| | 0.4.1 | 156; 167; 100 | 2,343; 2,163; 3,523 | 15.5; 14.4; 22.5 | 19.1; 17.7; 28.3 | 13.9; 12.8; 20.1 | 30.9; 26.7; 27.7 | |
| Shuffled, plain | c4178141 | 174; 158; 111 | 1,933; 2,179; 3,391 | 14.4; 15.6; 21.4 | 17.4; 19.1; 26.6 | 12.8; 12.5; 17.8 | 27.9; 26.5; 41.3 | |
| | 0.4.1 | 158; 167; 104 | 2,392; 2,040; 3,375 | 15.9; 14.9; 23.0 | 19.2; 17.9; 28.2 | 13.0; 12.7; 19.6 | 31.1; 28.9; 28.1 | |

With learned cuboids, p99 was higher than 0.4.1's in four pairs of six. The host seems to have become busy between 0.4.1's third load and its statements, so the third loads don't compare.

| Nodes' CPU, ms, plain | Ordered | 0.4.1 | Shuffled | 0.4.1 | 94649d73, ordered, third seed |
|---|---|---|---|---|---|
| `dashboard` | 9.4; 9.8; 13.2 | 10.3; 10.8; 14.2 | 11.3; 11.4; 16.5 | 11.4; 12.2; 17.0 | 11.1; 13.6; 11.4 |
| `drill_down` | 6.7; 7.0; 8.9 | 8.0; 7.1; 10.3 | 9.8; 9.9; 12.6 | 11.1; 9.2; 12.9 | 8.4; 8.0; 7.7 |
| `cohort` | 11.3; 11.4; 15.7 | 11.9; 11.8; 15.4 | 9.0; 9.1; 12.5 | 11.3; 9.8; 12.1 | 8.0; 7.9; 7.6 |
| `across_visits` | 16.0; 17.2; 22.7 | 17.3; 17.0; 25.3 | 11.9; 11.9; 17.5 | 13.9; 11.8; 15.2 | 14.4; 15.1; 15.5 |
| `ad_hoc` | 15.9; 17.4; 22.4 | 18.3; 17.4; 23.8 | 19.7; 19.9; 29.6 | 27.9; 21.1; 30.9 | 17.5; 17.8; 20.4 |
| `wide_groups` | 54; 53; 82 | 73; 54; 80 | 52; 50; 68 | 53; 57; 69 | 53; 52; 60 |
| `wide_top` | 137; 144; 186 | 136; 159; 190 | 143; 138; 189 | 158; 192; 186 | 116; 102; 100 |
| `hierarchy_top` | 24; 30; 37 | 48; 48; 67 | 53; 55; 78 | 94; 65; 107 | 29; 27; 29 |
| `last_week` | 2.3; 1.7; 2.7 | 2.6; 2.3; 3.1 | 1.7; 2.0; 2.8 | 2.3; 1.7; 2.6 | 2.4; 2.1; 2.2 |

### The year's end: 39d121ea and 0.4.1, seed 893293711

The peers ran beside the newer build's third turn, which may have slowed all three. The cores never waited over 5 s for the host.

| Run | Build | A second | p99, ms | Nodes' CPU, ms | With the gateway's | Again | Load, s | `optimize`, s | Bytes a fact |
|---|---|---|---|---|---|---|---|---|---|
| Ordered | 39d121ea | 50.8; 65.0; 61.3 | 6,619; 5,833; 5,865 | 49.6; 39.4; 41.5 | 56.0; 44.3; 46.9 | 35.5; 34.7; 33.9 | 63.8; 68.3; 69.5 | 68; 67; 87 | 83; 83; 86 |
| | 0.4.1 | 60.7; 68.2; 68.4 | 6,160; 4,948; 6,193 | 41.9; 38.6; 37.4 | 47.1; 43.4; 42.5 | 35.8; 34.7; 36.2 | 60.0; 62.2; 63.7 | 81; 106; 120 | 83; 86; 86 |
| | ClickHouse | 2.32 | 169,419 | | | | 137 | | 297 |
| | DuckDB | 2.03 | 181,259 | | | | 255, on 32 busy cores | | 342 |
| Shuffled | 39d121ea | 49.5; 65.6; 61.4 | 7,832; 5,538; 5,603 | 51.2; 39.0; 41.7 | 57.8; 43.8; 47.1 | 35.6; 34.8; 36.3 | 66.1; 68.6; 68.2 | 72; 70; 65 | 85; 86; 86 |
| | 0.4.1 | 55.3; 62.9; 60.0 | 6,881; 6,357; 6,455 | 46.1; 40.9; 42.3 | 51.4; 46.0; 47.9 | 34.3; 33.0; 34.8 | 61.9; 63.2; 65.5 | 79; 82; 82 | 85; 85; 85 |

On the ordered shape the newer build was dearer in every pair, by 18, 2 and 11%, but level when the statements ran again. Its loads were slower in all six pairs. Neither was profiled.

### Beside the peers: 94649d73, seed 417265938

The peers ran beside the first turn. [The baseline](baseline.md#against-050) ran in this sitting too.

| Day one, ordered | A second | p99, ms | Nodes' CPU, ms | With the gateway's | Load, s | `optimize`, s | Bytes a fact |
|---|---|---|---|---|---|---|---|
| Learned | 203.9; 197.3; 196.8 | 1,991; 1,942; 1,950 | 11.6; 12.0; 11.8 | 14.6; 15.1; 15.0 | 23.9; 25.3; 26.5 | 31; 29; 31 | 87 |
| Plain | 174.8; 173.2; 173.5 | 1,966; 1,991; 2,130 | 13.8; 13.8; 13.9 | 17.0; 17.0; 17.2 | 24.6; 25.2; 26.6 | | 73 |
| ClickHouse | 7.96 | 47,985 | | | 57.9 | | 304 |
| DuckDB | 6.47 | 64,304 | | | 78, on 32 busy cores | | 350 |

A peer's rate is for the 600 statements, from the first one sent to the last answer. 0.4.0's figures below had that measure too, and another seed, so the rise from its 114 is not this release's gain.

## For 0.4.0

One sitting of `experiments/release_figures.py`, with commit 084d55e3, 0.3.1 (23d6951) and seed 794456839, on a fresh machine of kind A (below). Each engine had three cores, and Shellcube three one-thread nodes.
To fit an hour, four benchmarks ran at once on separate cores: first the four of the peers, and then four of each build in turn, 0.3.1 first. The shuffled shape's files were in memory, not on the disk.

**Both builds grew quicker from turn to turn**, and each of 0.4.0's turns came after one of 0.3.1's, which favours it. The cores waited 111 s for the host in 0.3.1's first turn, 25 s in 0.4.0's, and under 2 s in the others.
In the last pair of turns alone, `hard` cost 0.81, 0.76, 0.83 and 0.89 of 0.3.1's CPU, in the order of the table. By medians it cost 0.77, 0.73, 0.70 and 0.79.

Every answer was checked against DuckDB's, except those after the first 600 of a run with learned cuboids. None was wrong, and no statement failed. ClickHouse's answers were not checked.

| `hard` | Build | A second | p99, ms | Nodes' CPU, ms | Load, s | Bytes a fact |
|---|---|---|---|---|---|---|
| Day one | 0.4.0 | 98.2; 113.7; 121.5 | 2,900; 2,720; 2,376 | 22.6; 19.9; 18.5 | 37.5 | 73.2 |
| | 0.3.1 | 69.2; 86.8; 103.2 | 4,080; 3,588; 3,424 | 30.9; 26.0; 22.8 | 36.1 | 92.3 |
| | ClickHouse | 7.29 | 55,876 | | 56.2 | 304 |
| | DuckDB | 4.82 | 87,789 | | 444 | 351 |
| Year end | 0.4.0 | 42.0; 48.9; 48.2 | 7,143; 5,964; 6,521 | 59.0; 52.3; 52.2 | 86.2 | 73.3 |
| | 0.3.1 | 31.3; 36.0; 37.7 | 10,224; 8,323; 7,766 | 82.0; 71.2; 69.0 | 91.7 | 79.7 |
| | ClickHouse | 2.68 | 133,693 | | 137 | 297 |
| | DuckDB | 2.13 | 179,273 | | 275, on 32 busy cores | 341 |
| Day one, shuffled | 0.4.0 | 94.5; 121.6; 117.0 | 3,834; 2,261; 3,064 | 23.5; 18.6; 19.1 | 38.9 | 75.1 |
| | 0.3.1 | 73.0; 84.9; 102.1 | 4,030; 3,817; 3,031 | 31.0; 27.2; 22.9 | 38.0 | 90.6 |
| Year end, shuffled | 0.4.0 | 49.0; 46.7; 42.9 | 5,931; 6,062; 6,586 | 52.1; 53.8; 58.8 | 81.7 | 74.8 |
| | 0.3.1 | 33.6; 37.7; 39.9 | 8,585; 7,799; 8,651 | 77.7; 67.9; 65.7 | 91.8 | 78.0 |
| Day one, unrepeated, after `optimize` | 0.4.0 | 156; 185; 215 | 3,228; 2,441; 1,761 | | 36.9; 31.0; 31.0 | 87 |
| | 0.3.1 | 98; 142; 130 | 3,785; 2,589; 2,834 | | 36.6; 33.5; 31.1 | 110 |

`optimize` took 43 to 45 s, and 32 to 45 in 0.3.1.

| Nodes' CPU, ms | Day one | 0.3.1 | Year end | 0.3.1 |
|---|---|---|---|---|
| `dashboard` | 12.8; 13.4; 12.7 | 18.0; 16.6; 14.8 | 78.5; 68.0; 66.0 | 77.5; 52.2; 68.2 |
| `drill_down` | 11.5; 11.1; 9.7 | 15.8; 16.2; 15.2 | 52.0; 42.7; 46.8 | 54.0; 37.6; 43.8 |
| `cohort` | 15.2; 12.4; 12.6 | 23.4; 23.2; 18.2 | 34.2; 28.7; 27.6 | 38.5; 40.9; 38.6 |
| `across_visits` | 15.2; 15.5; 14.1 | 26.4; 26.4; 22.5 | 60.7; 65.5; 57.2 | 89.0; 97.5; 77.7 |
| `ad_hoc` | 18.5; 18.2; 13.5 | 27.3; 20.7; 23.8 | 78.2; 72.0; 70.7 | 88.5; 85.8; 76.0 |
| `wide_groups` | 87.0; 92.6; 64.1 | 129; 95.6; 95.6 | 232; 212; 200 | 199; 217; 194 |
| `wide_top` | 292; 248; 209 | 481; 284; 391 | 486; 429; 419 | 769; 704; 508 |
| `hierarchy_top` | 118; 93.7; 92.0 | 172; 153; 110 | 303; 213; 269 | 336; 368; 277 |
| `last_week` | 2.81; 2.20; 2.19 | 8.65; 9.71; 7.38 | 4.95; 4.72; 5.33 | 23.4; 23.3; 21.7 |

A class is only 20 statements. At the year's end, dashboards and drill-downs gained nothing, although they are two thirds of a mix that gained a quarter. Why was not looked into.

| CPU with the gateway's, ns a fact | Day one, median | ClickHouse | DuckDB | Year end, median | ClickHouse | DuckDB |
|---|---|---|---|---|---|---|
| `hard` | 2.53 | 35.9 | 55.7 | 2.37 | 42.1 | 53.8 |
| `dashboard` | 1.40 | 17.5 | 27.4 | 2.75 | | 53.8 |
| `drill_down` | 1.23 | 14.1 | 13.8 | 1.93 | | 19.8 |
| `cohort` | 1.34 | 24.7 | 153 | 1.21 | | 28.4 |
| `across_visits` | 1.61 | 54.8 | 115 | 2.48 | | 275 |
| `ad_hoc` | 1.93 | 19.3 | 24.3 | 2.97 | | 29.8 |
| `wide_groups` | 10.1 | 171 | 168 | 9.14 | | 100 |
| `wide_top` | 24.0 | 593 | 207 | 17.4 | | 225 |
| `hierarchy_top` | 8.89 | 249 | 125 | 10.9 | | 123 |
| `last_week` | 0.35 | 1.78 | 1.03 | 0.27 | | 2.09 |

`bench.study` ran once, alone, on a million participants. Its 74 right answers took 4,771 ms, to DuckDB's 8,387. Two were slower than DuckDB: `kidney_decline` took 38 ms to 23, and **`sampled_cohort` 3,365 to 33**.
That one picks 100 participants by `row_number()` over an MD5 of their ids, and took 51 ms in 0.3.0.
Past `shellcube.repartition_rows`, [the new exchange](repartitioning.md) takes the window, sends every row to one node and has the gateway compute the digests. Its estimate ignores that the limit could be offered to the scan.
On another machine the question took 3.2 s, and 0.10 with `shellcube.disabled_passes = 'repartition'`.
The estimate now counts only the limit's rows. One run of each build, on another seed, took 2,024 ms before that and 28 after, to DuckDB's 23.

## For 0.3.0

Four sittings, the latest first, each on a fresh machine of kind A (below) with a seed never used before, 10 million rows of the ordered shape and
250 clients. Both builds were driven by the newer one's tools. Every run that was made is listed, in the order made within its table.
No answer was wrong, and no statement of `hard` or `mixed` failed. "Unchecked" answers are those past the first 2,500 of an unrepeated run.
A speed is queries a second, then p50 and p99 in ms. A peer never repeats a statement of `hard`.

### Commit eab436e, seed 281930467

The processor was an AMD EPYC of family 25, model 1. The rounds of `hard` and of `mixed` were interleaved.

| `hard` | Warm-up, s | Unrepeated | p99 of `wide_groups`, `wide_top`, `hierarchy_top` | Load, s | Optimize, s | MB | Checked | Unchecked |
|---|---|---|---|---|---|---|---|---|
| eab436e | 0 | 1,362, 181, 328 | 514, 799, 434 | 4.2 | | 918 | 18,966 | 13,581 |
| DuckDB 1.5.1 | | 44.3, 5,405, 13,238 | | 50.6 | | 3,494 | | |
| ClickHouse 26.7.2.1 | | 58.2, 4,136, 8,386 | | 10.9 | | 3,046 | | |
| 0.2.0 | 5 | 823, 272, 750 | 676, 7,700, 889 | 3.7 | | 918 | 3,423 | 7,711 |
| eab436e | 20 | 1,548, 171, 315 | 461, 881, 379 | 4.4 | 6.0 | 1,085 | 3,443 | 15,664 |
| 0.2.0 | 5 | 746, 299, 1,090 | 1,212, 7,963, 1,171 | 3.6 | | 918 | 3,463 | 6,959 |
| eab436e | 20 | 1,719, 154, 289 | 473, 778, 342 | 4.0 | 5.3 | 1,086 | 3,503 | 17,842 |
| 0.2.0 | 5 | 723, 303, 1,376 | 1,483, 7,045, 1,923 | 4.1 | | 918 | 3,363 | 6,492 |
| eab436e | 20 | 1,738, 153, 285 | 434, 745, 358 | 4.2 | 5.2 | 1,092 | 3,583 | 18,157 |

Only the first run also repeated its 2,500 statements: 1,310, 190, 350. The worst of our rounds met the best of 0.2.0's, so the gain
is 1.8x, where the medians give 2.3x as they did for 4816d04. That round was dearer than the other two in every class. We don't know why.

| `mixed` | Warm-up, s | Speed | Load, s | Optimize, s | MB | Checked |
|---|---|---|---|---|---|---|
| eab436e | 0 | 1,671, 156, 217 | 3.9 | | 918 | 19,999 |
| DuckDB | | 57.6, 4,204, 7,826 | 51.4 | | 3,493 | |
| ClickHouse | | 74.0, 3,328, 4,519 | 10.1 | | 3,046 | |
| 0.2.0 | 5 | 1,612, 161, 224 | 4.1 | | 918 | 19,638 |
| eab436e | 10 | 1,707, 155, 216 | 4.0 | 4.8 | 1,083 | 20,541 |
| 0.2.0 | 5 | 1,734, 148, 212 | 3.6 | | 918 | 20,850 |
| eab436e | 10 | 1,646, 161, 222 | 4.3 | 4.7 | 1,083 | 20,025 |
| 0.2.0 | 5 | 1,684, 154, 219 | 4.4 | | 918 | 20,395 |
| eab436e | 10 | 1,869, 142, 199 | 4.0 | 4.4 | 1,083 | 22,424 |

All four engines served 10 to 18% less of `mixed` than in the sitting of 4816d04, on another seed and machine.

| CPU, ns a fact | eab436e | With nothing learned | 0.2.0 | DuckDB | ClickHouse |
|---|---|---|---|---|---|
| `dashboard` | 1.23; 1.09; 1.12 | 1.82 | 1.48; 1.62; 1.57 | 39.2 | 34.2 |
| `drill_down` | 1.64; 1.44; 1.39 | 1.44 | 1.30; 1.33; 1.38 | 23.1 | 22.2 |
| `cohort` | 1.96; 1.75; 1.67 | 1.87 | 1.54; 1.54; 1.77 | 235 | 38.9 |
| `across_visits` | 2.43; 1.82; 1.81 | 2.16 | 2.33; 2.47; 2.64 | 234 | 86.5 |
| `ad_hoc` | 3.13; 2.75; 2.68 | 2.97 | 3.17; 2.79; 3.18 | 40.0 | 37.5 |
| `wide_groups` | 10.8; 9.38; 9.45 | 11.3 | 20.8; 18.4; 22.6 | 121 | 137 |
| `wide_top` | 37.0; 31.4; 32.9 | 33.8 | 133; 142; 159 | 272 | 642 |
| `hierarchy_top` | 11.0; 9.20; 8.63 | 13.9 | 16.7; 16.5; 16.5 | 183 | 267 |
| `unique_top` | 150; 135; 132 | 139 | 1,581; 1,466; 1,468 | 728 | 1,929 |
| `ascending_top` | 35.3; 34.2; 31.8 | 36.6 | 37.5; 34.6; 29.4 | 337 | 962 |

`bench.study` ran once, on a million participants. Of 75 questions, 74 were right and stayed on the nodes, and `TABLESAMPLE` was refused.
They took 1,304 ms in all, to DuckDB's 7,852. The slowest took 64 ms, and DuckDB's slowest 540. Question by question, the gain ran from
0.60x to 25x, with a median of 5.4x.

**The `study` section gave no figure.** With `--rows 13000000 --statements 4` and both peers, it kept about 28 cores busy for ten minutes
without reaching its first timed period, and was killed. Until then it loads each engine, has DuckDB answer every statement, and tries
each in ClickHouse with no time limit. Our own load and DuckDB's answers had taken under a minute in `bench.study`, so ClickHouse is the
suspect, but that was not confirmed. It left no time for `bench.study` on 5 million participants.

The `study` section was run again after its check of ClickHouse's answers got a limit of 10 s a question. It then prepared in two and a half minutes. That run (seed 224813761, on
a machine with AVX-512) is the only one.

With 250 clients, in one run of 6238f0a on 769,230 participants and another quiet machine of 32 AMD EPYC cores (AVX-512), all 10,051 answers were right:

| Questions | A second: Shellcube | DuckDB | ClickHouse | Against the better peer | p99, s: Shellcube, DuckDB |
|---|---|---|---|---|---|
| All 74 | 389 | 45.2 | | 8.6x, meets 5x | 3.0, 10.3 |
| The 49 that ClickHouse answers | 372 | 66.1 | 40.1 | 5.6x, meets 5x | 3.1, 5.9 |

### Commit 35450ef against 20ed675, seed 738215904

This sitting looked for a loss from the changes between the two: wide scans share half a node, exchanges give way, and commits sync twice.
It found none. Each run warmed up for 15 s.

| `hard` | Unrepeated | p99 of `wide_groups`, `wide_top`, `hierarchy_top` | Load, s | Optimize, s | MB | Checked | Unchecked |
|---|---|---|---|---|---|---|---|
| 20ed675 | 1,626, 160, 307 | 397, 2,949, 328 | 4.0 | 5.0 | 1,074 | 3,481 | 17,098 |
| 35450ef | 1,758, 147, 289 | 436, 1,008, 303 | 3.9 | 5.0 | 1,087 | 3,541 | 18,667 |
| 20ed675 | 1,535, 168, 328 | 573, 3,097, 350 | 3.4 | 5.3 | 1,090 | 3,501 | 16,125 |
| 35450ef | 1,604, 162, 311 | 451, 1,098, 373 | 4.4 | 5.3 | 1,081 | 3,481 | 16,853 |
| 20ed675 | 1,530, 165, 377 | 502, 3,490, 451 | 4.2 | 5.5 | 1,087 | 3,481 | 16,275 |
| 35450ef | 1,729, 152, 291 | 436, 885, 330 | 4.1 | 5.1 | 1,079 | 3,461 | 18,475 |

| CPU, ns a fact | 35450ef | 20ed675 |
|---|---|---|
| `dashboard` | 1.14; 1.18; 1.26 | 1.16; 1.19; 1.22 |
| `drill_down` | 1.69; 1.73; 1.77 | 1.70; 1.65; 1.65 |
| `cohort` | 1.99; 1.97; 1.94 | 1.99; 1.99; 1.86 |
| `across_visits` | 2.11; 1.99; 2.03 | 2.08; 2.08; 2.11 |
| `ad_hoc` | 2.42; 2.37; 2.43 | 2.53; 2.60; 2.29 |
| `wide_groups` | 9.23; 10.0; 9.13 | 10.1; 10.7; 9.85 |
| `wide_top` | 20.5; 22.2; 21.1 | 20.4; 20.7; 20.5 |
| `hierarchy_top` | 7.03; 7.80; 7.30 | 7.40; 7.43; 7.10 |
| `unique_top` | 137; 145; 139 | 1,830; 1,789; 1,720 |
| `ascending_top` | 18.7; 20.2; 19.7 | 23.8; 19.9; 22.1 |

### Commit 4816d04, seed 419997364

| `hard` | Warm-up, s | Unrepeated | Repeating | Load, s | Optimize, s | MB | Checked | Unchecked |
|---|---|---|---|---|---|---|---|---|
| 4816d04 | 0 | 1,402, 176, 324 | 1,542, 161, 299 | 4.2 | | 920 | 21,147 | 14,008 |
| DuckDB 1.5.1 | | 46.7, 5,150, 12,573 | | 51.2 | | 3,493 | | |
| ClickHouse 26.7.2.1 | | 55.0, 4,273, 10,864 | | 12.3 | | 3,048 | | |
| 0.2.0 | 5 | 650, 332, 1,262 | 649, 348, 1,688 | 3.8 | | 920 | 10,766 | 5,806 |
| 4816d04 | 20 | 1,622, 162, 297 | 1,706, 152, 301 | 4.3 | 5.5 | 1,085 | 22,928 | 16,822 |
| 0.2.0 | 5 | 705, 289, 1,507 | 765, 274, 1,573 | 3.8 | | 920 | 12,114 | 6,538 |
| 4816d04 | 20 | 1,663, 158, 322 | 1,833, 143, 270 | 4.1 | 5.6 | 1,084 | 24,078 | 17,190 |
| 0.2.0 | 5 | 730, 274, 1,475 | 744, 299, 1,327 | 3.6 | | 920 | 11,900 | 6,680 |
| 4816d04 | 20 | 1,620, 162, 305 | 1,666, 157, 305 | 4.0 | 5.5 | 1,090 | 22,349 | 16,734 |

By medians, unrepeated, that is 2.3 times 0.2.0, so the aim of 2.5x is missed by that measure too. In 0.2.0's first round, its
slowest of `hard`, the cores waited 26 core-seconds for the host, against 1 to 7 in the other rounds.

| `mixed` | Warm-up, s | Speed | Load, s | Optimize, s | MB | Checked |
|---|---|---|---|---|---|---|
| 4816d04 | 0 | 1,922, 138, 193 | 3.8 | | 920 | 22,783 |
| DuckDB | | 64.1, 3,654, 7,406 | 41.8 | | 3,492 | |
| ClickHouse | | 87.9, 2,811, 3,838 | 10.2 | | 3,048 | |
| 0.2.0 | 5 | 2,028, 132, 179 | 3.7 | | 920 | 23,900 |
| 4816d04 | 10 | 2,089, 129, 185 | 3.9 | 4.6 | 1,083 | 24,696 |
| 0.2.0 | 5 | 2,205, 120, 178 | 3.2 | | 920 | 25,964 |
| 4816d04 | 10 | 1,992, 135, 191 | 3.7 | 4.6 | 1,084 | 23,461 |
| 0.2.0 | 5 | 1,869, 143, 195 | 3.9 | | 920 | 22,335 |
| 4816d04 | 10 | 2,069, 130, 183 | 4.1 | 4.2 | 1,084 | 24,621 |

`mixed` gained nothing that these runs can show, where the aim was 1.4x. Why was not looked into.

| First round | CPU, ns a fact | With nothing learned | 0.2.0 | DuckDB | ClickHouse | p99 in the unrepeated mix, ms | 0.2.0's |
|---|---|---|---|---|---|---|---|
| `wide_groups` | 10.5 | 10.9 | 22.6 | 153 | 188 | 422 | 2,867 |
| `wide_top` | 51.0 | 49.7 | 130 | 306 | 923 | 1,933 | 8,366 |
| `hierarchy_top` | 5.43 | 8.27 | 13.2 | 130 | 217 | 387 | 1,512 |

### Commit 2370e2b, seed 604118273

This sitting rehearsed the commands, and its time ran out before the rounds did.

| `hard` | Warm-up, s | Unrepeated | Repeating | Load, s | Optimize, s | MB | Checked | Unchecked |
|---|---|---|---|---|---|---|---|---|
| 2370e2b | 0 | 1,355, 180, 350 | 1,297, 193, 360 | 4.6 | | 919 | 18,965 | 13,652 |
| DuckDB | | 53.3, 4,513, 9,594 | | 52.1 | | 3,494 | | |
| ClickHouse | | 60.2, 3,920, 9,877 | | 10.1 | | 3,048 | | |
| 0.2.0 | 5 | 806, 281, 819 | 907, 251, 786 | 3.7 | | 919 | 14,406 | 7,519 |
| 2370e2b | 25 | 1,764, 147, 289 | 1,712, 151, 307 | 3.9 | 8.3 | 1,113 | 24,015 | 18,354 |
| 0.2.0 | 5 | 857, 260, 1,491 | 969, 238, 709 | 3.2 | | 919 | 14,270 | 8,215 |

Unrepeated, that is 29 times ClickHouse again, but only 2.06 times 0.2.0's better run, and 1.77 times with repeats.

| CPU, ns a fact; one run | 2370e2b | Its nodes' part | With nothing learned | 0.2.0 | Its nodes' part | DuckDB | ClickHouse |
|---|---|---|---|---|---|---|---|
| `dashboard` | 1.31 | 1.12 | 2.34 | 2.25 | 1.98 | 52.4 | 32.3 |
| `drill_down` | 1.06 | 0.886 | 1.28 | 1.01 | 0.875 | 14.8 | 17.1 |
| `cohort` | 1.58 | 1.37 | 1.86 | 1.47 | 1.29 | 58.4 | 38.1 |
| `across_visits` | 1.90 | 1.69 | 2.38 | 2.99 | 2.77 | 257 | 72.3 |
| `ad_hoc` | 3.32 | 2.96 | 3.61 | 5.11 | 4.62 | 53.4 | 35.5 |
| `wide_groups` | 11.9 | 10.0 | 12.0 | 23.2 | 18.3 | 192 | 144 |
| `wide_top` | 43.9 | 40.9 | 50.7 | 117 | 65.1 | 401 | 766 |
| `hierarchy_top` | 7.85 | 7.25 | 12.3 | 15.1 | 14.5 | 213 | 205 |
| `unique_top` | 1,830 | 1,784 | 1,920 | 1,320 | 826 | 771 | 1,580 |
| `ascending_top` | 24.5 | 20.9 | 26.2 | 16.9 | 12.3 | 344 | 915 |

`unique_top` and `ascending_top` cost more than in 0.2.0. `drill_down` and `cohort` gained nothing, and with nothing learned
cost a quarter more. Each figure is of 20 statements. Pruning changed between the two sittings, and these four classes were not measured again.

## Up to 0.2.0

Every run from here on is of the `mixed` workload on the ordered shape, by `make bench` as it then was: no warm-up on other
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

### The mixed workload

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

### Each class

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

### Data larger than memory

| 60 million rows in 5 GiB: A, one run each | Stored, GB | Queries a second | p99, s | Read, MB/s |
|---|---|---|---|---|
| Shellcube a165605, seed 1, **answers not checked** | about 17, in three copies | 132 | 2.7 | 1,031 |
| ClickHouse, seed 103, ZSTD | 18 with LZ4 | 6.95 | 39 | 813 |
| DuckDB, seed 103 | 21 | 4.96 | 35 | 1,477 |

That is 19x, but from three sittings, and Shellcube's figure is from `experiments/paging/trials.py` on
the tuning seed. In `tight` itself, with answers checked, ac27bf8 served 180 a second on 30 million rows
(8.3 GB in three copies) in 3 GiB, with a p99 of 2.3 s. That is six times what ClickHouse serves with
all the memory. Each of the ten disk folders served 8 to 11% of the bytes, though all are on one device.

### Ten times the rows

| A, commit 457bb91, seed 107, one run | 10 million | 100 million | Ratio |
|---|---|---|---|
| CPU a query, ms | 20.9 | 207 | 9.9x, where the aim is at most 10x |
| A mini-cube's answer, ms | 1.17 | 1.50 | 1.3x |
| Load, seconds | 3.9 | 35.8 | 9.2x |
| One copy, MB | 919 | 9,059 | 9.9x |
| The largest node's peak memory, MB, of 13,000 allowed | 1,492 | 4,434 | 3.0x |

One run can't tell 9.9x from a miss, or a mini-cube's 1.3x from flat.

### Nightly batches

On B, one run of commit 36e3e7d with seed 223 served 2,988 queries a second after 100 batches on 10
million rows, against 3,400 for the same rows loaded at once: 1.14x, where the aim is within 1.3x. The
first ten nights took a median of 0.26 s to load, and the last ten 0.25 s.
