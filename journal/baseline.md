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

Only figures of one sitting compare. The baseline and ClickHouse were both about a fifth slower in the
second, when the machine's host was busier, and the seed differed too.

The baseline was already 12 to 13 times ClickHouse. The work between 9760cb4 and 41ed7d4 lifted the
slowest classes (`top_n` from 3.2x the better peer to 6.3x), but not the mixed workload, which stayed
near 16x.

Of a load's 5.5 s inside its change, staging took 2.0 s and building 3.5 s. Not waiting for the
readers to free their memory had looked worth 0.6 s on a busy machine. On a quiet one, staging went
only from 2.09 s to 1.95 s, in single runs.

Two peers' set-ups that worked at 10 million rows failed at 30. DuckDB was killed while sorting, and now
sorts a few years at a time. ClickHouse ran out of descriptors, which is not yet fixed.
