# What the fixes of 0.4.1 cost

0.4.0 (1ca5c903) was compared with a6e2a84f. Nothing was tuned.

The smallest statement takes about 0.35 ms longer, or 40%: it was slower in every round, and the ranges don't overlap.
The likely cause is [the audit record's sync](bugs/audit-record-not-synced.md), which was not timed by itself, and which costs more on a slower log disk.
Every other median lies inside the range of 0.4.0's own runs. Those ranges are wide, so a loss of a tenth would not show.

| Figure | 0.4.0 | Median | a6e2a84f | Median |
|---|---|---|---|---|
| Hard mix, queries a second | 831; 898; 603 | 831 | 915; 677; 779 | 779 |
| Hard mix, p99 in ms | 504; 432; 635 | 504 | 428; 598; 487 | 487 |
| Mixed, queries a second | 873; 1,097; 932 | 932 | 1,026; 865; 960 | 960 |
| Mixed, p99 in ms | 422; 328; 391 | 391 | 367; 428; 399 | 399 |
| One client's 2,000 cached counts, s | 1.71; 1.65; 2.05 | 1.71 | 2.21; 2.97; 2.42 | 2.42 |
| Load of 10 million facts, s | 6.83; 3.65; 4.28 | 4.28 | 4.07; 5.44; 4.68 | 4.68 |
| Load of a million more, s | 1.16; 0.70; 0.82 | 0.82 | 0.82; 1.08; 0.87 | 0.87 |
| First backup, s | 1.80; 0.64; 0.86 | 0.86 | 0.69; 1.05; 0.81 | 0.81 |
| Second backup, s | 0.44; 0.23; 0.33 | 0.33 | 0.31; 0.37; 0.29 | 0.31 |

All 93,020 answers of a6e2a84f to the two mixes were checked against DuckDB's. None was wrong, and no statement failed.

## Method

A virtual machine with 32 AMD EPYC cores ran nothing else, though its host had other tenants. Its CPUs waited 41 s for the host's
in 0.4.0's third run and 48 s in a6e2a84f's second, which had the worst hard mixes. Both commits were built with `make build`, and ran
alternately, the older first. No run was discarded.

```sh
common="--engines shellcube --density day-one --nodes 16 --rows 10000000 --clients 250 --seed 573018246
        --duration 15 --warm-up 10 --classes none --no-learning --statements 400 --sections mixed"
for mix in hard mixed; do make bench ARGS="$(echo $common) --mix $mix"; done
python experiments/command_times.py build/bin    # The last five rows, on five nodes.
```

## Not measured

- A backup now [reads every file that it keeps](bugs/backup-keeps-damaged-files.md). Here those were in memory, so the second backup hides that cost.
  On a real backup disk it is one read of the whole epoch.
- The fixes after a6e2a84f.
