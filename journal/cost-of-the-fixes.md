# The cost of the fixes

What did the fixes for [the bugs of 0.3.0](bugs/README.md) cost in speed? Commit 4623d59, from before them, was
compared with 6b5eb3a, part of the way through, and later with 0339254. Nothing was tuned.

By medians, the mixed workload lost 10% in the first sitting and 7% in the second. The hard mix lost 15% in the
first and gained 7% in the second. The runs of 4623d59 alone differ by 15 to 22% within a sitting, so three runs
can't settle differences of this size. A small loss on the mixed workload is likely, since both sittings show it.

## Method

Each sitting had a virtual machine with 32 Zen 3 cores (AMD EPYC, no AVX-512) that ran nothing else, though its
host had other tenants. Both commits were built with `make build`, and ran alternately, three times each, the older first:

```sh
common="--engines shellcube --rows 10000000 --clients 250 --seed 573018246 --duration 10 --warm-up 10"
make bench ARGS="$common --mix hard --sections unrepeated --statements 500"
make bench ARGS="$common --mix mixed --sections mixed --statements 1000"
```

Each command loads a new cluster of five nodes. Only figures of one sitting compare.

## 4623d59 against 0339254

The machine had 125 GiB of memory. A commit's turn ran both commands, and no run was discarded as a warm-up. The
first turn also generated the files and DuckDB's answers, outside the timed parts.

| Mix | Commit | Queries a second | Median | p99, ms | Median | Load, s |
|---|---|---|---|---|---|---|
| Hard | 4623d59 | 1,547; 1,577; 1,841 | 1,577 | 328; 332; 272 | 328 | 4.07; 3.49; 3.31 |
| | 0339254 | 1,571; 1,726; 1,689 | 1,689 | 328; 301; 301 | 301 | 3.93; 3.46; 4.14 |
| Mixed | 4623d59 | 2,007; 2,087; 2,315 | 2,087 | 183; 182; 160 | 182 | 3.99; 3.94; 3.58 |
| | 0339254 | 1,888; 2,112; 1,951 | 1,951 | 194; 177; 197 | 194 | 4.11; 3.46; 3.69 |

- On the hard mix, both medians of 0339254 lie inside the range of 4623d59, so no gain or loss is shown.
- On the mixed workload, both lie outside it, on the worse side, though 0339254 won the second round.
- The median of six loads went from 3.76 s to 3.81 s, which is well inside the range.

No statement failed, and no checked answer was wrong. Each run of the hard mix checked 505 answers against DuckDB,
and left the other 18,129 to 21,695 unchecked. Each mixed run checked all of its 22,566 to 27,701.

## 4623d59 against 6b5eb3a

| Mix | Commit | Queries a second | Median |
|---|---|---|---|
| Hard | 4623d59 | 1,573; 1,869; 1,739 | 1,739 |
| | 6b5eb3a | 1,480; 1,606; 1,432 | 1,480 |
| Mixed | 4623d59 | 1,814; 2,210; 1,935 | 1,935 |
| | 6b5eb3a | 1,750; 1,943; 1,734 | 1,750 |

6b5eb3a was behind in every round, and both of its medians lie below the range of 4623d59. Its six loads took 3.83 to
4.43 s, against 3.34 to 4.34 s.

## Small nodes

That data fits in memory. On nodes of 96 MiB, which can't keep their [checked copies](bugs/mapped-pages-trusted.md), a testing model saw throughput
fall to about a quarter. That was one run, on a busy machine.

## Availability

Rights are now committed as facts are, so `user remove`, `revoke` and `share` need three nodes. 0.3.0 took them with fewer.

## Not measured

- 6b5eb3a and 0339254 never ran side by side, so we don't know whether the hard mix's loss was won back or was noise.
- No fix was timed by itself.
- The fixes after 0339254 were not timed. Among them, f17c083 and 33f29e0 change the scan, and 5ec2b85, 8db1e07 and e4b5970 change
  how statements are planned.
