# The independent check of 0.5.0

A model that wrote none of the code made it. [The earlier checks](fault-check.md) explain the recorder, and how DuckDB works out each epoch from the acknowledgements and the raw files.

## Method

`experiments/release_check` adds to `final_check.py` what 0.5.0 brought, and what the earlier checks lacked.

| Added | How it is judged |
|---|---|
| Twelve nodes in four racks. A whole rack, with its gateway and catalog servers, is killed, cut off or paused for 45 s or more | The other gateways must answer each statement within 10 s, and three batches must commit within 90 s |
| Skewed clocks: each start of a node, controller, gateway or command draws up to two hours either way | Nothing is excused. PostgreSQL and etcd keep the real time |
| A window, a join and groups of groups, which `EXPLAIN` must show as exchanges to be counted | DuckDB |
| A team's derived and ordinary tables, replaced and appended to through any of three gateways | The history checker. A writer now reads after any failure, since its next replacement could hide a lost save |
| Three writers' transfers between a team's accounts, through all gateways at once | A read has every transfer that was known before it, none that was refused, and their balances |
| A standby that is read, hurt and refreshed beside the source's backups, and at last promoted | Each answer is a backup's, less the withdrawals up to some point, and never goes back |
| The order of corrections | None commits after a load of its table that began over 3 s later |

```sh
export PYTHONPATH=tools:tests:experiments
python -m release_check run RECORD --seed 5103 --seconds 540 --clients 30 --rate 15 --pause 0.6
python -m release_check check RECORD
python -m release_check falsify RECORD
```

**The checker rejected 21 of 21 falsified copies** of seed 5103's record, each under the right promise. They had wrong rows, stale epochs, lost and repeated batches, lost updates, ignored rights, a standby that went back, and a label left on a disk.

## Runs on one machine

Its load average was 210 to 370 on 32 cores, of which the check shared eight. These are all the runs that ended.

| Seed | Commit | Seconds | Faults | Racks lost | Epochs | Answers: present; releases; under rights; saved tables; standby | Of them, joins; exchanges | Transfers | Refreshes |
|---|---|---|---|---|---|---|---|---|---|
| 5101 | c4178141 | 559 | 53 | 3 | 119 | 6,728; 749; 10,660; 2,824; 2,909 | 860; 278 | 244 | 54 |
| 5102 | 3c4ec96b | 411 | 31 | 2 | 126 | 5,195; 685; 1,211; 2,238; 1,150 | 692; 330 | 242 | 27 |
| **5103** | 94649d73 | 610 | 66 | 3 | 183 | 7,102; 829; 1,642; 3,371; 1,712 | 932; 430 | 420 | 37 |
| **5104** | 770e0c8b | 312 | 22 | 2 | 93 | 2,682; 564; 939; 1,733; 862 | 342; 174 | 213 | 40 |

A rack's kill or pause counts as a fault for each process. Learned cuboids were read at least 1,725 and 815 times in the last two. Later commits changed how ids are traced in analysts' tables, and had no such run.

| Promise | Verdict |
|---|---|
| An acknowledged batch is never undone, and a repeated one is loaded once | Held. Three runs had a whole stop after which two witnesses and two catalog servers were old or empty |
| A command commits once, and an older correction undoes no later load | Held |
| One epoch, never an older one, and never part of an answer | Held |
| Answers equal the raw facts | Held on the source. **In 5101, [ten of the standby's were wrong](bugs/refresh-revived-corrected-facts.md).** That is fixed, and none of 3,724 was afterwards |
| A withdrawal reaches every answer, and then every disk | Held. After `purged`, 5103 and 5104 sought 444 removed labels, and found none |
| A restore brings back nobody who was withdrawn | Held, in one restore of an earlier epoch for each run |
| A release changes only by withdrawals. Rights hold from their acknowledgement | Held |
| Queries continue | Held for the 5,910 statements of the last two runs that had to be answered, the slowest in 4.8 s. For 5101, see below |
| Loads continue | **Missed once.** With a rack cut off, 5104 committed two batches and three removals in 90 s, each in 17 to 71 s, behind new layouts, cuboids and purges. The machine was starved, with two idle clusters left running by mistake, but the cause was not found. A rack is three nodes, where the promise is two |
| The cluster recovers by itself, and nothing crashes | Held |
| What an analyst commits stays, on every gateway | Held: no save or transfer was lost, stale or repeated. One read in 5103 got 42P01, from a gateway that had been paused while the table was replaced. The manual allows that for a second |
| A statement sees all of an analyst's transaction, as in PostgreSQL | **[Not so](bugs/half-a-transaction.md),** in 23 of 3,134 reads, if it wrote both an ordinary and a derived table. Open |
| A standby refuses loads, follows its backups, and has all once promoted | Held. Three of 339 refreshes failed with "cannot open" beside a backup, and a later one succeeded |

## On separate machines

One run, on the release's last source (1ce5e05e), for 344 s and 321 epochs. **Nothing acknowledged was lost.** All 7,503 answers of facts were right, as were 818 from releases and 2,245 from saved tables.
The checker still fails it, since five of 1,469 reads saw [half of a transaction](bugs/half-a-transaction.md).

| Cut | Seconds since the last acknowledged load; withdrawal; save | Seconds from the start to an answer; a load |
|---|---|---|
| All | 0.023; 0.77; 0.35 | 1.1; 3.4 |
| One rack | 1.1; 6.7; 50 | 0; 3.1 |
| All, with wrong clocks | 1.5; 0.91; 0.16 | 0.8; 4.0 |
| All, with slowed disks | 0.21; 25; 57 | 1.0; 4.2 |
| All | 0.31; 1.9; 110 | 0.7; 1.9 |

Ten writes to analysts' tables timed out, and their writers were idle for up to two minutes. That was probably on connections which a cut had left open, but it wasn't traced. So only two cuts came just after a save.

Twelve machines in four racks hold the cluster, and a thirteenth records, with no pause between loads. All twelve lose power four times, and one rack once. Halfway, every clock is set wrong by 20 s to a day.
Each machine notes the time 50 times a second, which dates its cut, and writes the same lines unsynced, which shows that the cut dropped something.

It was rehearsed twice on one machine, with kills. The first was so starved that it made 13 epochs and missed the limits on waiting. The second made 285, and its only violation was the half-seen transaction.

## The soak

A stress test of 0.4.1 had left two leads: a node's descriptors rose to 850, and the leading controller's memory to 60 MiB, in 13 minutes. Its workload ran on c4178141 for 30 minutes, with four nodes, three clients and no faults.
It made 439 epochs and 3,191 versions, and all 6,889 answers equalled DuckDB's. **Neither lead is a leak** at this length.

| Minutes | 3–6 | 12–15 | 21–24 | 27–30 | At rest |
|---|---|---|---|---|---|
| A node's files | 151–257 | 153–238 | 171–256 | 219–522 | 217 |
| Its descriptors | 116–275 | 100–240 | 134–263 | 166–575 | 97 |
| Its sockets | 18–23 | 18–24 | 21–29 | 18–29 | 18 |
| The leading controller, MiB | 43–66 | 45–67 | 51–67 | 52–71 | 48 |
| Another controller, MiB | 14–16 | 16–19 | 18–22 | 22–26 | 19 |

Descriptors follow the files, which piled up near the end, while other work starved the machine. One statement then passed its limit of 90 s, and one `optimize` its 300 s. An idle controller's 5 MiB can't be told from a slow leak.
Ten reads got 42P01 from a view that was being shared again every few seconds, as in 0.4.1. The cluster ended unhealthy and unpurged, rightly: two tables had an unlabelled column of ids.

## The checker's own mistakes

- **Skewing PostgreSQL with libfaketime** ended 97 of 5101's statements with 57014, and five with 25P03. The library gives the real time inside `poll`, where the alarm's handler runs. Only real machines can skew it.
- **The soak's model barred ids that `withdraw` had refused as unknown,** and so called 1,310 answers wrong. With that mended, the same record had none.
- **A correcting batch's retraction was taken for a correction,** and so for overtaken, once in 5104.

## Not covered

- The brief's p99, its night, skew across disks, and size. The tables have some 70,000 narrow facts, and exchanges had to be forced.
- A third lost disk, `recover`, upgrades, changed columns, suspensions, and a `withdraw` from several tables or with its checks of ids.
- S3, encryption, rights on a standby, and a standby on other machines.
- Analysts' views, functions and quotas, the tracing of ids, small counts, exports and the audit log.
