# The baseline

The tag `baseline` is commit 4b3dbf1, the first to do the whole job. Each sitting below ran it and a
later commit alternately, three times each, on a 32-core EPYC virtual machine that ran nothing else:
10 million rows, 250 clients, the mixed workload, result cache off, every answer checked.

| Sitting | Commit | Queries a second | p99, ms | Load, s | One copy, MB |
|---|---|---|---|---|---|
| Seed 41 | baseline | 1,024; 1,074; 1,171 | 697; 658; 601 | 6.9; 6.3; 6.6 | 914 |
| | 9760cb4 | 1,347; 1,316; 1,348 | 272; 281; 272 | 6.3; 7.2; 5.8 | 915 |
| | ClickHouse | 83.0 | 4,246 | 10.2 | 3,045 |
| | DuckDB | 55.6 | 8,088 | 51.5 | 3,495 |
| Seed 47 | baseline | 792; 931; 832 | 815; 712; 803 | 8.3; 7.4; 7.0 | 915 |
| | 41ed7d4 | 1,086; 1,090; 1,096 | 368; 363; 363 | 6.8; 5.7; 6.1 | 918 |
| | ClickHouse | 69.4 | 5,052 | 11.3 | 3,044 |
| | DuckDB | 55.5 | 10,362 | 60.7 | 3,492 |
| Seed 113 | baseline | 1,143; 1,116; 976 | 625; 638; 735 | 5.6; 5.6; 6.2 | 915 |
| | ac27bf8 | 1,462; 1,731; 1,689 | 250; 212; 220 | 4.2; 3.9; 3.8 | 920 |
| | ClickHouse | 79.3; 83.9; 73.1 | 4,437; 4,183; 4,833 | 9.7; 9.4; 10.4 | 3,044 |
| | DuckDB | 64.6 | 6,595 | 50.4 | 3,493 |

Only figures of one sitting compare. The baseline and ClickHouse were both about a fifth slower in the
second, when the machine's host was busier, and the seed differed too.

The baseline was already 12 to 13 times ClickHouse. The work between 9760cb4 and 41ed7d4 lifted the
slowest classes (`top_n` from 3.2x the better peer to 6.3x), but not the mixed workload, which stayed
near 16x.

Of a load's 5.5 s inside its change, staging took 2.0 s and building 3.5 s. Not waiting for the
readers to free their memory had looked worth 0.6 s on a busy machine. On a quiet one, staging went
only from 2.09 s to 1.95 s, in single runs.

## After version 0.1.0

Two more sittings each ran a pair of commits alternately. The build of a165605 also had switches for
paging trials, which were off.

| Sitting | Commit | Queries a second | p99, ms | Load, s |
|---|---|---|---|---|
| Seed 109 | 09557b4, version 0.1.0 | 1,289; 1,370; 1,384 | 332; 304; 299 | 6.3; 5.1; 4.6 |
| | a165605 | 1,465; 1,593; 1,539 | 246; 234; 230 | 4.4; 3.9; 3.8 |
| Seed 127 | ac27bf8 | 1,572; 1,636; 1,451 | 234; 231; 246 | 4.5; 4.2; 4.5 |
| | b6b3160 | 1,791; 1,919; 1,750 | 205; 192; 209 | 4.7; 3.6; 4.1 |
| | ClickHouse | 85.5; 76.9 | 3,856; 4,369 | 10.1; 9.9 |

On 30 million rows, version 0.1.0 served 556 a second (18.7 times ClickHouse), and `statistics` 150
(3.3x). In another sitting on the same seed, ac27bf8 served 721 and 341, with ClickHouse unchanged.

Setting the worst run against ClickHouse's best, ac27bf8 was 17.4x on seed 113, and b6b3160 20.5x on seed 127.

## With row lists

On a Zen 3 with seed 137, in three rounds:

| Commit | Queries a second | p99, ms | Load, s |
|---|---|---|---|
| 46a3c7a | 1,575; 1,722; 1,946 | 225; 201; 177 | 4.0; 4.0; 3.9 |
| 198edff | 1,669; 2,123; 1,993 | 213; 169; 180 | 4.4; 3.6; 3.6 |
| ClickHouse | 68.9; 86.8; 81.3 | 5,099; 4,008; 4,267 | 10.8; 10.3; 10.4 |

198edff was ahead in each round, by 6%, 23% and 2%, but the medians differ by less than 46a3c7a's range.
The headline fell from 20.5x to 19.2x, while the gain by medians was 24.5x. The first round was about a
fifth slower than the second for both 198edff and ClickHouse, and the headline sets our first against its second.

The classes ran in that first round only. With 250 clients, `ad_hoc` served 1,323 a second, where ac27bf8
had served 1,586 to 2,068 on another seed. No other class fell below its range of then. ClickHouse's
`ad_hoc` was slow too, and we didn't separate the seed, the host and the code.

## Against 0.5.0

The baseline's own generator, workload, driver and `python -m bench --engines shellcube --sections mixed` drove both builds, in turns, on a Zen 3 with seed 417265938. Neither ran `optimize`.
Every answer was checked. None was wrong, and no statement failed. An earlier run of the baseline, made beside a compiler to get DuckDB's answers, is left out: it served 723.

| Commit | Queries a second | p99, ms | Load, s | One copy, MB |
|---|---|---|---|---|
| baseline | 1,037; 955; 950 | 680; 729; 725 | 6.4; 6.5; 7.4 | 915 |
| 94649d73 | 1,661; 1,584; 1,388 | 227; 232; 269 | 4.0; 4.5; 4.3 | 733 |

That is 1.66 times by medians, and 1.34 for the worst run against the baseline's best. ac27bf8 was already at 1.5, so this workload has gained little since.

## The machine had no AVX-512

Holding the kernels to AVX2 kept 96% of the throughput, and we took that to mean that a full machine is
bound by memory. Then a test program with AVX-512 intrinsics failed to compile there with
`-march=native`. The benchmark machine calls itself "AMD EPYC", as the development machine does, but it
is a Zen 3 in both sittings that looked. So the 96% most likely compared AVX2 with itself: on a known
Zen 3, those two runs gave 1,462 and 1,690. The kernels had been tuned on AVX-512 and judged on AVX2.
Tuning the AVX2 ones gave the step from ac27bf8 to b6b3160. Record the processor's flags with every figure.

On Zen 5, commit 7897263 served 2,845, 2,965 and 2,930 a second on seed 211, and 2,278 to 2,690 when held to AVX2. Commit 198edff
served 2,667 to 2,791 on seed 227, in a later sitting, where ClickHouse had also fallen from 111 or more to 106 or less. The two were
alternated there only beside a fault test, where they were level: 2,205, 2,430 and 2,227 for 46a3c7a against 2,110, 2,474 and 2,259. So the 7% that
row lists and their kin gain in a replay on AVX-512 has not been shown through SQL.
