# Checking the promises under faults

## The problem

The models and simulations check decisions, and the cluster tests check one fault at a time. Neither
runs the real processes under several faults at once while facts change. The question was how to
judge millions of answers from such a run without trusting the system under test.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How to check order | A general linearizability search; or have each answer name its epoch | Each statement selects `shellcube.epoch()` beside its answer. The answer must equal DuckDB's at that epoch, so the label can't lie, and order is then one sort and a running maximum |
| What each epoch holds | Ask `shellcube.batches`; or use only acknowledgements | Acknowledgements. Every change is repeated until it has one. A repeated erasure prints the latest epoch and not its own, so erasures run one at a time and fill the gaps in order |
| The client | `shellcube-drive`; psycopg; libpq through ctypes; 100 lines of the protocol | The last. The driver keeps a client on one gateway, doesn't log which, and holds its log in memory. The separate machines have no Python packages |
| Partitions | TCP proxies; a namespace for each member; one namespace with nftables | One namespace, with a group id for each member. Members keep their own addresses and ports, and either direction of either side's connections can be dropped |
| A slow disk | Throttling a loop device; `LD_PRELOAD`; `strace --inject` | strace attaches to a running process and reaches the static etcd. It doesn't slow reads through `mmap` |

Only the chosen options were built.

## Wrong guesses about the checker

- **Random partitions would expose a stale read.** To test that, I built a gateway and nodes whose
  quorum was one witness of five. It passed 28 faults, and then 134 with seven splits of the
  cluster. No split had lasted over 3.2 s, so the majority side had hardly committed anything, and the
  stranded gateway's clients were all waiting for slices. Splits now last 13 s or more, and most leave
  a gateway with two nodes. The same build then failed within 93 faults, with 16 stale reads.
- **Any acknowledged change shows that loads go on.** Erasures could fail over to another builder and
  loads could not, so an 87 s stall of all loads passed. The check now counts batches.
- **Every partition is a fault.** Some cut members that never talk. One now counts only if it dropped
  a packet.

## What it found

No run of an unaltered build gave a wrong, partial, mixed or older answer, or lost a batch. All the
defects cost availability.

| Seen | Cause | Outcome |
|---|---|---|
| On a healthy cluster, every scan at one epoch failed after 10 s (seeds 101 and 104) | A load that lost its race to a move committed without copying its files to the shard's new holders, so no node had a whole slice | Fixed: the copy is made against every parent version |
| Those statements failed although repair had mended the slice within a second | They followed newer layouts only within their epoch, and the next load had ended it | Fixed |
| A load stalled for exactly 60 s (103), a statement got no reply for 23 s (102), and a node never took its emptied disk back (104) | A query that opened a vanished file called the store's listener under its own lock. Stacks confirmed this for the last; the others are inferred. The node still answered probes | Fixed, and a request that a live node sits on is now hedged again |
| One node cut off from the other nodes, but not from the loader, stopped all loads (104) | Each retry chose it as the only builder again | A reserve builder was not enough: with two such nodes no batch committed in 90 s. Fixed since, by building only on nodes that reach each other |
| A transaction on an older epoch failed with 08006 (106) | One copy of its file was flipped, repair passed over it since the latest version didn't need it, and a split took the other two | Fixed since: repair covers pinned versions too |

## Runs

All were on one 32-core machine. It was very busy during the first six, which ran on successive builds
and checkers. Seeds 101 and 102 count partitions that dropped nothing, and 104 ended at its stall.

| Seed | Clients | Faults | Answers checked | Epochs | Violations |
|---|---|---|---|---|---|
| 101 | 250 | 486 | 554,101 | 592 | 5 statements |
| 102 | 60 | 197 | 153,049 | 1,317 | 1 statement |
| 103 | 30 | 368 | 92,792 | 674 | none; the 60 s stall was found by reading the record |
| 104 | 250 | 247 | 787,989 | 709 | 245 statements, and no recovery |
| 105 | 60 | 464 | 275,601 | 1,356 | none |
| 106 | 250 | 500 | 1,198,441 | 795 | 1 statement |
| 201 | 250 | 243 | 322,129 | 384 | none |
| 202 | 250 | 224 | 346,788 | 374 | none |
| 203 | 250 | 236 | 348,636 | 402 | none |

The last three ran side by side, on a build with all but the last two fixes. The stall with two half-connected nodes
came from three more short runs that injected only such partitions.

## On separate machines

**Options.** One nemesis could reach every machine, but that needs a remote shell and dies with a
partition. So each machine works out the same schedule from the seed and does its own part. The price is
that none knows when the cluster is whole, so the same two nodes take all loss of data, and the windows in
which queries must go on are worked out afterwards. Power cuts, partitions and throttled disks come from
outside the machines. A rehearsal on one machine, with ext4 images stopped without a flush within
milliseconds of an acknowledgement, passed 12 cuts and 51,266 answers.

| Seed | Build | Machines | Faults | Answers checked | Violations |
|---|---|---|---|---|---|
| 301 | 09557b4 | 13 | 390 | 484,804 | 7 statements; one gateway never came back |
| 302 | 3941173 | 13 | 490 | 822,177 | none, although it still had the clock defect below |
| 303 | 5337402 | 103, with 1,000 nodes | 262 | 45,982 | none |
| 304 | ef0c870 | 13 | 473 | 838,371 | none |

Again no answer was wrong, partial or stale, and no batch was lost. What one machine had hidden:

| Seen | Cause |
|---|---|
| `REPEATABLE READ` statements failed with 08006, some with no node down | I blamed repair, and then clean-up of moved copies. Each followed a jump of a gateway's clock by a day. The C++ library timed its waits by the calendar, so the thread that renews pins slept on after the clock came back. `libfaketime` can't show that. Fixed |
| A gateway refused to start for the rest of the run | The injector died halfway through a wipe, which was the checker's defect. But the gateway could not start over the remains of its PostgreSQL, which was the product's. Both fixed |
| In 304, no change was acknowledged for 112 s, and then for 107 | A full disk aimed at a gateway had stopped the catalog member beside it, which refused connections from then on, and the injector restarted only its own target. With two more under faults there was rarely a quorum. So that stretch tested little of the loads. The injector now restarts both, which has been tried only on one machine |

Seed 301 was not repeated on the fixed build. Seed 304 has the same kinds of fault, with a gateway's clock a day ahead.

## The check of 0.2.0

Percentiles, `mode`, `DISTINCT` and top-N had new paths through the nodes, and the checker asked for almost none of them. It has four more forms now.
DuckDB's `mode` may be any of the commonest values, so the oracle works out the least from a histogram. Choosing a column with no ties
would have been simpler, but a mode that wins by far survives a slice counted twice.

| Seed | Build | Machines | Faults | Answers checked | Violations |
|---|---|---|---|---|---|
| 711 | 6b19ffd | 1 | 76 | 38,208 | none |
| 712 | 6b19ffd | 13 | 260 | 306,277 | none |
| 707 | 6b19ffd | 412, with 1,000 nodes | 101 | 29,436 | none |
| 713 | 198edff | 13 | 434 | 599,681 | none |
| 714 | 198edff | 1 | 126 | 111,978 | none |

Each seed ran once.

- **These runs missed a defect that the one-minute run in CI caught.** Loads stalled behind a node whose syncs took 2 s, in the code of 6b19ffd.
  On separate machines a fault lasts 20 s at most, and a stall counts from 90 s, so `disturb` can never show one. `run` holds a fault until
  three batches commit. Seed 713 therefore had two disks throttled for 108 s from outside, on the fixed build, and ten batches committed.
- **A client of a gateway that loses power hears nothing.** 96 statements of seed 713 waited out their 120 s. The cuts drop connections without
  closing them, and this client sends no keepalives, so those are taken to be such waits. All fell outside the times in which their gateway had to answer.
- **What it still can't see.** The tables are too small for merging in shares, for sampled percentiles or for a top-N of several scans. It takes `status`'s word for a purge.
  It never upgrades a member.

All had 250 clients. Seed 713, of 15 minutes and 509 epochs, in more detail:

| The run of 198edff on 13 machines | Total |
|---|---|
| Changes | 391 loads, 71 retractions and 47 withdrawals. The longest time without one was 23 s |
| Power cuts, which drop unsynced writes | 8. Four hit every member, and two all but the gateways. Each of those six came within 3 s of an acknowledgement |
| Kills and pauses, of any member or the loader | 172 and 169 |
| Disks | 20 full, 17 slow, 13 wiped, 11 failing, 4 with flipped bits, 1 old |
| Two nodes' disks held to 10 and 20 operations a second, for 108 s | 10 batches committed, and no statement failed |
| Jumps of a machine's clock, by up to a day | 14 |
| Partitions | 2 two-way, 2 one-way, and a lossy link |
| Time in which a gateway had to answer | 602 and 668 of 956 s |
| Statements that failed, as allowed | 56,918, nearly all refused by a gateway that was down |

With 1,000 nodes, the catalog and 398 of the nodes' 402 machines lost power together at the end. These runs have small
tables, and those on separate machines neither add nor drain nodes. `run` adds and drains on one machine,
and [scale](scale.md#faults-loads-and-moves) has repair and growth at full size.

## The check of 0.3.0

It covered each promise of [promises.md](../docs/reference/promises.md), and that no read which starts after `revoke` or `drop` has
succeeded sees the table. All runs were on one busy machine, and each seed ran once. Two variants of `run` were not kept:

- *Large* had eight nodes, so seven witnesses, and two tables of 150,000 facts. Its questions were for participant sets,
  learned cuboids, top-N and a distinct count by 128 grouping sets, and most connections forced a strategy. Of 953 plans sampled in
  seed 903, 259 read participant sets, 213 used cubes, and 295 took one of the four strategies for many groups. *Tight* gave its nodes 48 MiB.
- *Wide* had 34 nodes, and faults long enough for stand-ins.

| Seed | Build | Kind | Faults | Answers checked | Violations |
|---|---|---|---|---|---|
| 901 | ca18e3a | usual | 182 | 114,856 | none |
| 902 | ca18e3a | large, a trial | 2 | 291 | none |
| 903 | ca18e3a | large | 305 | 19,507 | none |
| 904 | 26f31ea | wide | 194 | 20,615 | none |
| 905 | 26f31ea | tight | 226 | 19,263 | none |
| 906 | 4816d04 | wide | 130 | 22,357 | none |
| 907 | 4816d04 | usual | 211 | 82,826 | none |
| 908 | 4816d04 | large | 238 | 11,479 | none |
| 909 | d96878e | tight | 67 | 7,489 | none |
| 910 | d96878e | usual | 29 | 28,241 | loads stalled once |

Directed checks passed on ca18e3a and 4816d04. Eight whole stops of five to eight nodes each had two witnesses behind, two of
the newest state's three holders empty or old, and four catalog members behind, old or empty. In 24 revokes and drops, under open
transactions, cursors and paused members, no later read got a row.

### A late clean-up lost a batch

No seeded run found this. Reading suggested that a late order could delete one copy, and it deleted all three, in 0.2.0 too.
The leader is nearly always between reading the horizon and sending its orders. Pause it, put the catalog back from disks that
lack only revisions, load, and resume it. No commit was lost, so ids didn't leap, and the load's was below the old horizon.

| Option | Verdict |
|---|---|
| Leap the ids after every election | It ends every open change, so an election would fail a night's load |
| Read the catalog again before sending | A pause can come after that too |
| Refuse an order of another Raft term | Terms go back with the disks |
| Spare what the node has written since before the catalog was read | Chosen, and the only one built. Such garbage waits one more round |

`test_old_catalog.py` has the case. The model of clean-up doesn't.

### Loads stalled in seed 910

Two nodes, two catalog members, a controller and a gateway were split off, and only two batches committed in 90 s. The changes'
leases kept expiring. No answer was wrong. The cut-off controller became the leader, so the catalog was not wholly split.
An untested guess: Raft connections older than the injector's marks escaped the cut, and etcd, which forwards renewals to
its leader on other connections, could commit but not renew. A partial partition could do the same.

**Settled since.** The guess was right. One-row loads, with etcd's leader on the small side of such a split, on a busy machine:

| Connections were marked | etcd's leader | Three loads took |
|---|---|---|
| after the members had started, as in seed 910 | stayed | 12.5, 15.0 and 12.6 s, beside a lease of 10 |
| before | changed | 6.5, 8.9 and 3.6 s |
| after, but the loader could reach the leader | stayed | 6.4, 7.0 and 5.3 s |

Those nine all committed, so the stall itself was not repeated. The injector now marks first, which makes its splits whole. But a firewall that lets established
connections through would do the same to a real cluster. Renewing through Raft, by moving every key to a new lease, would change how each holder knows its keys.
Instead a writer whose renewals went unanswered for a whole lease asks for twice as long at its next try. That is tested against a catalog in memory,
and not under such a partition.

Seed 910 then ran once on e30078e, for four minutes with 48 clients. Its changes now include replacements and releases, so it is not the same run.
It had 65 faults, of which one was a split, and no violation in 45,512 answers from the present and 2,673 from 31 releases.

### The fault tests that changed

| Test | Verdict |
|---|---|
| Stale majorities | Stricter about answers. It waits for a fifth witness, as the quorums now require |
| All old | As strict: 16 nodes, for seven witnesses |
| Half published | As strict. It now has seven nodes, since five would all have to be heard |
| Three empty witnesses, which now keeps a holder of the state | It hides nothing that is promised. With all three holders emptied, no epoch is served and `recover` says to restore a backup |
| Alerts | As strict. A drop no longer waits for a transaction, so a bad setting raises that alert |
| A mapping with no lease | Looser, by design: it is intact until the file's time or size changes. A write within one tick of the last would escape |
| `check_under_faults` | Each client must give 11 more answers, not at least 10. Slow clients give fewer in all |
| Witness simulation | Stricter about answers, looser about progress: 7 of 2,000 seeds end split between rivals, and are excused |

Not checked: power cuts, separate machines, the disks' contents after a purge, and faults during an erasure on full disks.
A fault between a top-N's scans came only by chance.

### Two later changes, read by someone else

`test_most_witnesses_are_lost` now loses four of seven witnesses and expects the epoch's leap. The injector always runs one round, since a start
that took 18 of a run's 20 s had left it with no fault. Both were judged as strict. That reader found no hole in the mended clean-up for stored files.
A late order can still drop a newer load's *staged* rows, which fails that load and loses nothing acknowledged.

One member aborted once under the address sanitizer, during `test_sql_shapes.py`, with no report and no failed check. Its log was not kept, and some
sixty runs of the file or its parts didn't repeat it. The tests now show the log around a crash.

## The last check of 0.3.0

Its author, a model, had written none of the code.

Two clusters of commit eab436e each ran once, on 16 virtual machines: 8 nodes and 3 gateways of 3 cores, and 5 catalog members of one. From another
machine, 250 clients asked 40 questions for 17 minutes, of which ten had faults. The three tables had 382 columns, and began with 2 million,
1 million and 300,000 facts. Each statement drew a [strategy](../docs/internals/top.md), and a tenth came from an analyst whose policy and grant kept changing.
`experiments/wide_history.patch` makes the checker do that.

| | Seed 1101 | Seed 1102 |
|---|---|---|
| Faults | 6 minutes of `disturb`, 3 partitions, and power cuts of everything, of all nodes, and of the catalog with two nodes | 6 power cuts of everything, with restarts from old and empty disks in 6 orders, and 3 minutes of `disturb` |
| Epochs | 258 | 278 |
| Answers from the present, from releases, and under policies | 93,693; 5,726; 9,233 | 77,413; 4,355; 7,725 |
| Lost batches; answers that were partial, of an older epoch or of none; hidden rows that were read | none | none |
| Answers under both a policy and the one replacing it | 4 | 2 |
| The longest time without a change | 50 s | 36 s |
| Nodes that crashed by themselves | 2 | 1 |
| Statements that took over 10 s while a gateway had to answer | 1,562 | 1,583 |

The crashes came from joins. They and the answers under two policies are mended and have tests, but the runs were not repeated. The long waits came with no fault too: a
quarter of the statements were forced into shares, for which a gateway has two places. So these runs don't show that statements
stay under 10 s.

### Reading the ballots

The change to [ballots](witnesses.md#rivals) was read against old and empty disks, restarts, replaced witnesses and roots stored by 0.2.0. No way was found
to lose a batch, read an older epoch or stall. Rivals always share their parent's witnesses, so their quorums meet during a replacement too.

| Changed test | Verdict |
|---|---|
| `lineage.pml` | As strict: the same assertion, and a counterexample for each of four guards |
| `commit_rules_test` | The assertion that went was the old rule, "keep the first". Those that replace it are stricter |
| Witness simulation | Stricter: no split is excused |
| Injected partitions, `test_rights_cut_off.py`, staging | Stricter |
| The history checker | Stricter. Its withdrawals now say `--only`, which is what they did before |
| `Growth`, which is no fault test | Looser: 1.25 for 1.15. Trading third homes raised the copies for 7 nodes added to 400 from 1.09 to 1.23 times their share |

Two things were left. A lease that has doubled never shrinks while its process lives. And a root of 0.2.0 has no id, so it can't be told from a rival: that would
take a commit half published at the upgrade, which the catalog then loses.

### The runs

The variant has DuckDB write Parquet files of 382 columns. After seed 1101, `EXPLAIN ANALYZE` showed its questions reaching cubes, shares and all six strategies, and one gateway
counted 2,487 reads of 18 learned cuboids. An analyst's answer must equal DuckDB's under a policy that may have held during the statement. Leaving one policy out of a trial's record gave 65
violations, so that check can fail. The 419 changes of rights included a consent list read from another table.

In each of seed 1102's six stops, two witnesses and two catalog members had been down for 13 s, and two more of each came back old or empty. Those two groups and the rest
started 7 s apart, in each order once. In the last, some machines found the cluster not yet healthy, so only two of the four disks were lost.

| Seen | Cause | Outcome |
|---|---|---|
| Three nodes died of SIGSEGV while hashing. One stayed down, so seed 1102 never came to rest; started by hand, it was healthy in seconds | After a disk read, each shard's guard verifies again what the thread has read. In a join that includes other shards' files, and the guard's list of sections still had files that were closed. Where a new file lay at such an address, it hashed the old extent. The logs name only the hash function, so this is from reading | Fixed: a guard verifies only its own open files. The new test fails without that. Not repeated on the machines |
| Six of the analyst's 16,958 answers fitted neither the old policy nor the one that was replacing it | A gateway added the new policy in one transaction and dropped the old in a later one, so that no grant was ever bare. In between, both held. Two were confirmed to equal DuckDB's under both, and the other four have only the one region that the two share | It showed too few rows, never too many. Fixed: where no grant changes, one transaction does both. Not repeated on the machines |
| Three statements were refused, since their policies had changed as they ran | The check expected 42501 only under a revocation | The check was wrong |
| 3,145 statements took over 10 s, or met the client's limit of 120 s, many of them with no fault | My workload. It forced `exchange` or `passes` on a quarter of the statements. In four minutes without faults, 2,519 of the 2,526 scans that the logs had at over 5 s had mostly waited for admission, and nearly all had the request counts of shares. Sixteen of the 40 questions never waited | Left. The record doesn't name a statement's strategy, so a wait that a fault caused could hide among them |

The crash needs a read from a disk, which a power cut brings, and the earlier runs with joins had none. My trial on one machine had too few clients to show the queue.

**What it can't see.**

- Whether statements stay under 10 s with such tables, as above, and anything of the build with the fix.
- The disks' contents after a purge. It takes the word of `status`.
- A withdrawal from several tables in one command, small counts, groups of users, exports, backups, upgrades, and nodes that are added or drained.
- Saved cohorts in PostgreSQL's tables: its cohort is a generated series. Nor did it confirm that participant sets were read.
- Every pairing of an order of starts with a kind of damage, or a third lost disk. `test_lost_disks.py` and the simulation have more.
- Size. Strategies were forced, and not chosen, and there were 8 nodes, not 400. The generated columns also turned out to be correlated, so there were fewer groups than planned.

## Between 0.3.0 and 0.4.0

No run found a violation. All were on one busy machine.

| Commit | Run by a model that | Length | Faults | Answers checked |
|---|---|---|---|---|
| ab4d50c | wrote none of the code, mostly with hosts in separate network namespaces | | about 135 | about 42,000 |
| 89b680f | wrote some of it, with seed 3101 and six nodes | 300 s | 100 | 167,529, and 9,069 from releases |
| 89b680f | wrote none of it | 60 s | 22 | 43,291 |
| 89b680f | wrote none of it, changed rights and nodes too, and searched the disks | 60 s | 5 | 1,892 |

## The last check of 0.4.0

Its author, a model, had written none of the code. It compared the promises of the brief and the manual with what `tools/history` really checks, and put what was missing into `experiments/final_check.py`.

| Promise | `tools/history` | Added |
|---|---|---|
| An acknowledged batch survives two nodes, and is loaded once | yes | |
| One epoch, never an older one, and never part of an answer | yes | |
| Queries and loads continue, and the cluster recovers | yes | a search of the logs for crashes |
| A release changes only by withdrawals | yes | |
| Answers are exact, from cubes too | on tables that begin with 3,000 facts, with no sign of whether a learned cuboid is read | 60,000 facts each, 12 questions for cuboids of people and totals, a count of their reads, and new layouts |
| A correction by key or a retraction by condition is one epoch | no | both |
| Rights hold from their acknowledgement | no | an analyst whose grant and policy keep changing. Each outcome must fit rights that may have held during its statement |
| `purged` means that no disk has the facts | it trusts `status` | a label for each participant, and a search of every process's files, with releases and without. It must find all the live labels too |
| A backup restores, and later removals stay gone | no | backups under the faults. The middle one and the last are restored, and asked every question |

```sh
export PYTHONPATH=tools:tests
python experiments/final_check.py run RECORD --seed 4100 --nodes 36 --seconds 600 --clients 250 --rate 300
python experiments/final_check.py check RECORD
```

Each row is one run, on one machine whose load average was about 190 to 290. The first three were rehearsals on four cores, and only the third had new layouts.

| Seed | Commit | Nodes | Seconds | Faults | Epochs | Answers: present; releases; analyst | Violations |
|---|---|---|---|---|---|---|---|
| 4001 | 303365d1 | 36 | 111 | 26 | 34 | 2,417; 514; 1,877 | 6, all the checker's: a policy left one question no row to show its epoch |
| 4002 | 7a4f7c89 | 6 | 507 | 108 | 195 | 10,122; 898; 9,828 | none |
| 4003 | 7a4f7c89 | 36 | 446 | 46 | 77 | 8,739; 819; 6,499 | none |
| 4100 | fa148167 | 36 | 603 | 235 | 186 | 113,525; 6,365; 10,302 | none |
| 4101 | 2ca666ad | 36 | 226 | 56 | 55 | 44,174; 2,676; 3,745 | none |
| **4100** | fe6a55d1 | 36 | 634 | 174 | 157 | 100,153; 5,718; 10,717 | none |

Another model, which had also written none of the code, made the last run after [one more fix](bugs/sets-outlived-a-marked-run.md). Its gateways had to answer for 251, 279 and 311 s.
Two of its 17 `alter` commands failed. The check allows that, and doesn't keep their messages.

On fa148167 the gateways had to answer for 266, 301 and 338 s. In those times all 61,285 statements on the present succeeded, the slowest in 3.5 s. Cuboids of people were read at least 6,286 times, and those of totals 7,927.
The added checks can fail: with corrections, grants and found labels falsified in seed 4002's notes, those of answers, releases, rights, disks and restores all did.

I expected `optimize` to keep cubes building. But it waits for repair, and only four runs of it ended in ten minutes. So `alter` changes the groups too, and all 14 of those commands overlapped a fault.

**What it can't see.**

- The brief's p99, its night of 150 million rows, or skew across disks. The tables are small and narrow, so they need no shuffle, row index or strategy for wide tops.
- Unsynced writes: the disks are in memory, and nothing loses power. The mounts that come late didn't get their turn.
- A third lost node, `recover`, upgrades, changed columns, a withdrawal from several tables at once, small counts, groups, shared tables, exports and the audit log.
- Removed measures and integer ids on the disks. It seeks only labels, and only at the end.

### Other trials

The same model tried the newest code as a user would, at commits from 303365d1 to fa148167. Those scripts were not kept.

| Trial | Judge | Outcome |
|---|---|---|
| Over 19,000 random statements of quotients, roots, logarithms and powers, on extreme values | PostgreSQL | No wrong digit or scale. Four were refused as too large, and a shrunken one showed a regression since 0.3.0. Fixed |
| 770 statements whose bad values a filter or a policy hides, or that overflow late in a cursor or extract | PostgreSQL | No false error, and no row lost or repeated |
| 18,300 answers to scans and 1,440 to wide tops, of up to 1.2 million facts, with extremes, NULLs, marks, nodes of 128 MiB, AVX2, and upgrades from 0.2.0 and 0.3.0. Most scans were asked four times, to fill the cache | DuckDB | All equal |
| 11 random histories of changed columns, retractions, releases and backups, with every backup restored | a model in Python | All equal |
| 8 kinds of damage to every file of two stopped nodes, each followed by a query, change or backup | DuckDB | All equal |
| 24 layouts of objects in S3 | the same files on a disk | Alike, except that URLs with `..` or `//` are refused |
| 79 variants of a CSV file | the original | No silent misreading |

The scans missed a wrong answer that most of those builds had, after a retraction of a whole fragment. Their retraction had a second condition, which presumably left rows in every fragment. Commit 6372560c mended it.

### Things that are wholly marked

Two wrong answers had been found by luck, beside a wholly marked [fragment](bugs/wholly-marked-fragment.md) and [run](bugs/sets-outlived-a-marked-run.md). So the model that made the last run
read what versions of a slice share, and wrote `experiments/marks/wholly_marked.py`. That compares 49 statements with DuckDB, and repeats some until they have earned their caches.
Meanwhile whole batches, years, people and tables go, beside corrections, releases and added nodes, with the controllers stopped or running.

**It found no more.** On the source of fe6a55d1, 29 seeds made 821 random steps, and all 132,724 answers were right. The script grew between those runs.
Of the sampled plans, 2,751 read participant sets and 397 were answered by cubes. A counter added to the nodes showed row indexes in use beside marks.

| Fix taken out | Caught by | Missed by |
|---|---|---|
| The run's | the one run tried | |
| The fragment's | both runs whose first batch stayed, with 800,000 and 6 million facts | both with 160,000 or fewer, too few for several fragments |

Only six of the 29 seeds had such a lasting batch. None had faults, policies, changed columns or a table without an entity.

### The tests that changed

The first model also read each change to an older test, from 99418689 to 2ca666ad. No assertion about an answer or a loss became weaker.

| Test | Verdict |
|---|---|
| A batch reaches cuboids while a holder is dead | Stricter about the use of cubes. Narrower too: it loads with the controllers stopped, so no longer beside the leader's work |
| Pins, which wait for two rounds of clean-up where they slept | As strict |
| Row indexes, in place of masks | Narrower: no cohorts, only samples with a run of over 35,000 rows, and two uses compared where there were six |
| Quotients | Fewer random cases: 3,840 for each operator where there were 200,000, but also 20,000 rows against PostgreSQL |
| The simulated copy of commits and clean-up | Deleted for the [simulator](simulator.md), whose code this reader didn't read |

## With the fixes of 0.4.1

A model that wrote none of the code made five records on 280d9363, of 5 to 33 nodes: 93,520 answers, 1,606 epochs and 176 faults, with 11 power cuts and an upgrade. They had no wrong answer, older epoch, lost batch or
double commit, and its checker rejected nine falsified records. It didn't check `purged` on the disks, or restores of earlier epochs. Its four finds came from reading, since only one client changed rights and none cancelled a share.

Another ran 250 clients on up to 100 nodes of 1931865a, with a night's load, a rebalance and two nodes lost. All 6,883 answers equalled DuckDB's. With a rack of 20 down, twelve `create`s took 0.6 to 6.3 s.
The same script ran on 5c53c882 with the seed 59963397, a million facts and 250 clients who pause. The cluster grew from 360 to 400 nodes, and two were killed during the night's load. None of 1,398 answers was wrong or failed.

A third model made five records on 5c53c882, of 5 to 7 nodes: 127,626 answers, 1,615 epochs and 227 faults, 23 of them power cuts. It stalled 236 commands or lost their replies, and added timestamps and the explorer.
They had no wrong answer, older epoch or lost batch. After `purged`, 35 searches of the disks found nothing that was removed, though nine couldn't decode some runs. Thirty restores, 25 of them of earlier epochs, were compared fact by fact.
Its checker rejected 20 falsified records, and also three real ones, through mistakes of its own harness. Its one find, [a forgotten old disk](bugs/purged-forgets-an-old-disk.md), came from reading.

### After the last fix

Two more models, which wrote none of the code, repeated that record with new seeds. The source has not changed since 6d2b41f5.

| Commit | Seed | Nodes | Answers | Epochs | Faults | Restores |
|---|---|---|---|---|---|---|
| 38d52dd0 | 73019 | 6 | 25,978 | 280 | 33 | 5, and [one refused](bugs/restore-refused-for-an-older-release.md) |
| 38d52dd0 | 84226 | 12 | 24,269 | 330 | 51 | 6 |
| 38d52dd0 | 59351 | 6 | 4,863 | 61 | 11 | 4 |
| 6d2b41f5 | 90217 | 6 | 16,124 | 225 | 27 | 3 |
| 6d2b41f5 | 90348 | 6 | 15,758 | 286 | 30 | 3 |

None had a wrong answer, an older epoch or a lost batch, and the checker rejected 20 falsified copies of the third. The last two ran for four minutes each.
They didn't judge speed, fairness, scale, a third lost node, upgrades, S3, hung disks, most formats of files, or rights after a restore.

The night with 250 clients ran on 6d2b41f5 too, with 100 nodes, the seed 99601313 and two nodes lost. None of 1,045 answers was wrong or failed.

## Running the checks

`run` has six nodes, or `--nodes N`, and three gateways, and adds, drains and removes nodes meanwhile. It injects up to
seven faults at once, or stops a majority of a role, or splits the cluster. A seed fixes the choices,
but not their timing. It also requires that:

- while at most two nodes have suffered, no statement on an untouched gateway fails or waits 10 s;
- while the loader and three catalog servers are untouched too, three batches commit within 90 s;
- within 180 s of the last fault the cluster is healthy, compacted and purged.

The faults include kills, pauses, flipped bits, wiped and old disks, and whole stops after which the stale processes start first. As root, it adds partitions and full disks (with `nftables` and `iproute2`), and slow or failing syncs (with `strace`).
With `faketime`, it adds jumps of the clock. A fault whose tools are missing is left out, and `--faults KIND...` picks some.

`test_history_checker.py` shows that the checker catches a planted lost batch, a slice counted twice
and an older epoch. The checker trusts `status` about a purge. Its tables are too small to need an
exchange, so `test_shares.py` has faults of its own.

### On separate machines

Each machine injects its own part of one seeded schedule. `--whole-machine` also fills its file system
and steps its clock, so use it only on machines that do nothing else.

```sh
python -m history record RECORD --cluster DIR --hit-loaders        # on the client's machine
python -m history disturb faults.jsonl --cluster DIR --host HOST \
    --seed 1 --start UNIX_TIME --seconds 392 --whole-machine       # on every other
python -m history check RECORD --faults */faults.jsonl
```

List power cuts and partitions in a file of the same form: a JSON object a line, with `kind`, `target`
(processes' names), `start` and `end`. The check then requires queries and loads to go on wherever the
listed faults allow, counting a process as hit until 10 s after its fault.
