# What the fixes of 0.4.1 cost

0.4.0 (1ca5c903) was compared with 3a3541a3. Nothing was tuned.

Every median lies inside the range of 0.4.0's own runs, but for the small load's, which is 0.04 s above it. Those ranges are wide, so a loss of a tenth would not show.
The smallest statement was slower in two rounds of three, by about a fifth at the median. An earlier comparison, with a6e2a84f, had it 40% slower, in every round: 2.42 s for 1.71.
The likely cause is [the audit record's sync](bugs/audit-record-not-synced.md), which was not timed by itself, and which costs more on a slower log disk.

| Figure | 0.4.0 | Median | 3a3541a3 | Median |
|---|---|---|---|---|
| Hard mix, queries a second | 773; 773; 672 | 773 | 773; 670; 696 | 696 |
| Hard mix, p99 in ms | 494; 537; 586 | 537 | 489; 586; 569 | 569 |
| One client's 2,000 cached counts, s | 1.94; 1.92; 2.65 | 1.94 | 2.29; 2.98; 2.32 | 2.32 |
| Load of 10 million facts, s | 4.40; 4.45; 5.35 | 4.45 | 4.05; 4.42; 4.91 | 4.42 |
| Load of a million more, s | 0.74; 0.98; 0.93 | 0.93 | 0.83; 1.02; 1.04 | 1.02 |
| First backup, s | 0.78; 0.87; 1.43 | 0.87 | 0.78; 0.96; 0.92 | 0.92 |
| Second backup, s | 0.26; 0.32; 0.44 | 0.32 | 0.31; 0.33; 0.41 | 0.33 |

All 37,694 answers of 3a3541a3 were checked against DuckDB's. None was wrong, and no statement failed.

## Method

A virtual machine with 32 AMD EPYC cores ran nothing else, though its host had other tenants. Both commits were built with `make build`, and ran
alternately, the older first. No run was discarded.

```sh
common="--engines shellcube --density day-one --nodes 16 --rows 10000000 --clients 250 --seed 573018246
        --duration 15 --warm-up 10 --classes none --no-learning --statements 400 --sections mixed"
make bench ARGS="$(echo $common) --mix hard"
python experiments/command_times.py build/bin    # The last five rows, on five nodes.
```

## Not measured

- A backup now [reads every file that it keeps](bugs/backup-keeps-damaged-files.md). Here those were in memory, so the second backup hides that cost.
  On a real backup disk it is one read of the whole epoch.
- Each `FETCH` now syncs its audit record, so a cursor with a small fetch size pays for that many times.
- A state's three holders decode it before they reply. The states here were small.
