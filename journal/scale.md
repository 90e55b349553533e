# On separate machines

`docs/reference/scale.md` has the current figures, and [hard-mix-at-400.md](hard-mix-at-400.md) their story. This is how those of 0.2.0 were got, and what was wrong on the way.

## The first runs, on 106 machines

The plan was 400 machines of one core. Requests for hundreds of machines, and often for twenty, could
not be met. What could be had was about 75 of one core and 42 of eight, so the large machines ran eight nodes
each. At 344 nodes the two kinds scanned alike, 628 and 627 million rows a second for a node. But the mix has fewer
machines to straggle and fewer links, and it hid both of the misses that [400 machines](#four-hundred-machines) showed.

Only the eight-core machines generated and fed the large table. Its staging needs about as much disk as
the finished files, which nearly filled them.

## What each size showed

- **16: the bundle didn't run on a clean machine**, though its test passed. PostgreSQL fell back on folders
  compiled into it. The mended bundle has since run on over a hundred.
- **16: feeding hurt, and building didn't.** A load first cost 3.3 times the quiet p99 and repair 1.9.
  The loader was low-priority, but in another session, and the kernel shares a core equally between
  sessions. Repair's limit of 200 MB/s never engaged on one core. Both now rest while queries run.
  Three copies then took 69 s where they had taken 37. That met the aim in the closed loop, where the quiet
  p99 is itself a long queue. At a fixed rate a load still costs 2.9 times, and a move 2.1.
- **64: the imbalance was mostly the machines.** The busiest node scanned 1.53 times the mean, but used 1.05
  times the mean CPU, and rows followed rows per CPU second with a correlation of 0.99. That alone is circular, since all
  are saturated. The generator's time for a fixed job, which ranged from 34 to 64 s, is independent, and
  correlates at -0.63. So unequal machines explain much of it, and perhaps not all.
- **64: a first load is bound by the network.** Staging took 85 s, of which part 1 computed for 19. The rest
  was system time in the tunnels.
- **344: a defect of the day's build showed only after a second load.** 17 statements on cubes with a delta failed
  as malformed, from a merge that left repeated groups. It had been found and fixed meanwhile. The sample of 100 statements
  checked against DuckDB had no fault, so a sample is no substitute for counting errors.
- **344: two lost neighbours are the worst case.** Each of the two nodes beside them held the only copy of
  a parcel that every scan needs, and sent it at full speed. Those two were saturated and the rest a third busy.
  Pacing a last copy would shorten the queue and lengthen the time with one copy, so it stays.
- **1,000: the cluster never started.** On 45 one-core machines, 151 nodes caught up in 15 s and no more in four minutes.
  Every waiting node walked the list of all the others, so a machine had 19,000 connections, and the five
  witnesses were crowded out. I first blamed the controllers' reads of etcd, but those were already shared.
  Killing the 830 others brought the witnesses up within 20 s. Starting the witnesses first didn't help. Other nodes now
  back off and ask a controller, and the same 1,000 on 45 such machines were up in 8 s.
- **Latency is queueing**, at every size. All classes have the same median in the closed loop, and at 70%
  of that load it is a sixth as long or less. Only cheaper scans or more cores shorten it.

## Four hundred machines

Two runs had a machine for every node. Between them the load's pacing, the merge of cube pieces and the choice of
tree or flat all changed, as did the machines and the seed, so no one change can be credited.

| | 106 machines, ef0c870 | 400 machines, 64c2552 | 400 machines, 6b19ffd |
|---|---|---|---|
| Queries a second, and p99 | 260, 2.0 s | 226, 2.1 s | 306, 1.3 s |
| p99 while 150 million facts load, with a node paused | 2.4 s | **6.9 s** | 2.1 s |
| That load | 104 s | 160 s | 412 s |
| p99 in the ten seconds of its commit | 3.1 s | 4.8 s | 3.5 s |
| Three copies after two nodes are destroyed | 97 s | 72 s | 71 s |
| First load of 1,000 nodes | 34 s | **never committed** | 69 s |

- **A load hurts through its few hot machines, and not its average.** In the first 25 s, p99 was 8 s while the median machine
  was 57% busy. Three neighbours in the ring were full, two thirds of it in the kernel or taken by the host, and three neighbours
  hold all the copies of a parcel. I guessed that the feeders reached the builders in the same order, but they start at random.
  The likelier cause is that those three sent the dictionary to all 400 parts. With scattered copies of it and parts that take turns
  ([pacing.md](pacing.md)), the same 25 s had a p99 under 1.5 s. On eight-core machines such traffic had presumably spread over the other cores.
- **1,000 nodes on one-core machines could not load at all.** Every node sent its cube pieces to the same dozen
  nodes. One that I watched received 150 MB a second, they missed their probes, and each attempt of 80 s failed as "it stopped answering".
  I gave up after three. Pieces now merge in districts first.
- **Two machines with broken links stopped the first load.** They could reach most peers but not all, so their parts failed, and part 1
  made all 400 feed again each time. It took 499 s and two new machines. Such a part now tries again alone. The second run had no bad link, so
  that is tested only on one machine.
- **Part 1 is still a funnel on a first load.** It received about 2 GB of requests for labels in each attempt, where a node receives 1 GB
  of rows, and its core was full during staging. The load took 174 s all the same.
- **Disks stayed uneven after a move**: 1.30 times the mean, with nodes at 1.08. A node now evens its own disks, and the second run ended at 1.12.
- **The commit's spike is only partly explained.** Reopening every old run was the suspect, and a node no longer does that. The spike
  fell from 4.8 s to 3.5 s, and what remains has not been profiled. Nor has the 5.2 s straight after a first load, during which the client's machine was also
  fetching DuckDB's partial answers from every node.
- **Mergers on small nodes ran out of memory** for a median by site, and for modes and distinct counts by group.
  They answer now. An ascending top ten of site, date and dose still fails.

## Telling skew from unequal machines

Rows scanned by node can't tell them apart, since routing follows speed. Three other measures were tried.

| Measure | Busiest against the mean | Verdict |
|---|---|---|
| A fixed job on each machine, minutes before | correlates with rows at -0.05 to -0.41 | Too weak. A shared host's speed drifts |
| Rows by node with one client, who asks every node | 1.06 on 16 nodes, but 1.9 on 400 | It found a fault in routing: a slightly slow node was skipped and its neighbour took two parcels. 1.32 since |
| Rows by *slice*, summed over its replicas | 1.04, and 1.05 on the 35% members | Chosen. Each query counts each slice once, wherever it runs |

So the facts' skew is 4 to 7%. Evening out the nodes' rows would only idle the faster machines.

## 0.2.0's figures

These are of the kinder `mixed` workload, and stood in `docs/reference/scale.md` at that release. Its runs of 16, 64 and 1,000 nodes have not been repeated.

Four hundred one-core machines serve 1.5 billion facts to 250 clients who never pause at 306 queries a
second, with a p99 of 1.3 s. At 216 a second, p99 is 0.45 s. [Benchmarks](../docs/reference/benchmarks.md) covers one machine.

| Aim | Measured | |
|---|---|---|
| 400 nodes: p99 under 3 s, and no failure | 1.3 s | met |
| The same while 150 million facts load and a node is paused; acknowledged in 15 minutes | 2.1 s; 412 s | met, but the ten seconds around the commit reach 3.5 s |
| Two nodes destroyed, and nodes added while another crashes: no wrong answer | none; three copies after 71 s | met |
| Throughput at 400 nodes at least 70% of that at 16 | 94% | met |
| 1,000 nodes: the [history checker](fault-check.md#the-check-of-020) passes, and p99 is under 3 s | no violation; 1.2 s | met, on 402 machines |
| The busiest disk and node within 1.2 times the mean | bytes 1.05; CPU time 1.07 to 1.20; rows 1.43 to 1.53 | met in bytes, and in CPU time, though only just at a fixed rate. **Missed in rows**, since [machines differ](#balance) |
| p99 within 1.5 times quiet under a fault, a load or a move | closed loop: 1.2 to 1.4 for faults and moves, and 1.6 for the load with a pause. Fixed rate: 2.0 or more for a load | **missed for loads**, and when two neighbours are lost |
| 300 ms for dashboards and drill-downs, and 1 s for cohorts | 1.3 s; 0.36 to 0.52 s at 216 a second | **missed**, except for cohorts at that rate |

### Method

| | |
|---|---|
| Nodes | each on its own virtual machine, with one core, 4 GiB and two disk folders |
| 1,000 nodes | two or three on each of 402 such machines, with 100 million facts |
| Other machines | four gateways of four cores, five catalog members of two, and one client. The 64 nodes had four gateways of two cores, the 16 had two, and their catalog members had one core |
| Hardware | AMD EPYC with AVX-512, on shared hosts. The same job took from 43 to 83 s of CPU on different machines. The network is tunnelled, uses the machines' cores, and has a round trip of 2 ms or more |
| Facts | `shellcube-generate --rows N --seed S --part I/N --by-participant`: 140 dimensions, and 3.75 million facts a node. Seeds 702 to 708 |
| Queries | the mixed workload of `shellcube-workload`, with the result cache off. It includes the region and the compound that hold 35% of the rows |
| Clients | `shellcube-drive`: 250 in a closed loop, or `--rate` at 70% of that throughput, timed from each scheduled start |

Each figure is from one run, of commit 6b19ffd unless it names another. Quiet periods last 15 to 40 s, so
a class's p99.9 is near its maximum. Times are in milliseconds. No query of the mixed workload failed.

DuckDB [answered 117 of the statements](../docs/reference/benchmarks.md#the-main-job-on-many-machines) over all the raw files, and 110 of
them again after the load. All 20,398 answers to those at 400 nodes matched, through every fault below. Each of the other
statements gave one answer throughout each epoch. The other sizes were checked in the same way, and had no wrong answer.

### Queries at 400 nodes

| Class | Closed loop: p50 | p99 | p99.9 | Max | 216 a second: p50 | p99 | p99.9 | Max |
|---|---|---|---|---|---|---|---|---|
| Dashboard | 849 | 1,335 | 1,733 | 2,148 | 133 | 524 | 946 | 986 |
| Drill-down | 848 | 1,301 | 1,474 | 1,641 | 130 | 407 | 571 | 614 |
| Cohort | 869 | 1,304 | 1,480 | 1,519 | 132 | 364 | 450 | 506 |
| Ad hoc | 875 | 1,317 | 1,462 | 1,464 | 140 | 431 | 537 | 537 |
| All | 856 | 1,316 | 1,513 | 2,148 | 133 | 445 | 668 | 986 |

The first 15 s after the first load are left out: p99 was then **5.2 s**.

Ad hoc queries are the wide ones. Each of 80 that were examined needed six or more mini-cube groups, and read
12,288 to 434,648 fragments (5337402). One at a time, their median is 30 ms, and the slowest of 36 took 180.

| Heavier forms: all the facts, one client, first run | ms | Matches DuckDB |
|---|---|---|
| `sum(cost)` by site, scanned | 69 | yes |
| Three quartiles of `cost` | 107 | yes |
| Median of `duration_min` by region | 75 | yes |
| Median of `cost` by site | 767 | not checked |
| `mode` of `cost` | 273 | yes |
| `count(DISTINCT cost)` | 138 | yes |
| Top 70 participants | 52 | yes |
| Top 40 of procedure and month | 278 | yes |
| Top 80 of diagnosis and site | 341 | not checked |
| With 1.65 billion facts: `count(DISTINCT cost)` by region | 524 | not checked |
| `mode` of `cost` by site | 2,641 | not checked |
| `count(DISTINCT lab_value)`: 1.07 billion values | 1,423 | not checked |
| The ten lowest averages by site, date and dose, with `HAVING` | **fails** with 53200 after 6.9 s | |

### Other sizes

| Nodes | Facts | First load, s | Queries a second | p50 | p99 | p99.9 | Max | p99 at 70% of that rate |
|---|---|---|---|---|---|---|---|---|
| 16 | 60 million | 67 | 326 | 814 | 1,204 | 1,341 | 2,144 | 126 |
| 64 (f14e2e2) | 240 million | not timed | 278 | 944 | 1,400 | 1,644 | 2,131 | 204 |
| 400 | 1.5 billion | 174 | 306 | 856 | 1,316 | 1,513 | 2,148 | 445 |
| 1,000 | 100 million | 69 | 425 | 591 | 1,173 | 1,453 | 1,889 | 234 |

A new cluster of 1,000 nodes served 8 s after its start, and `status` took 0.4 s. After a power cut of the catalog
and 398 of the 402 machines, it was healthy 10 s after the nodes began to restart. A busy node had 74 MB of its own memory there, and 460 MB with 3.75 million
facts. The catalog's members had under 60 MB.

#### The merge tree and gateways

Gateways [choose](../docs/internals/queries.md#the-merge-tree) between a tree and asking every holder. In the closed loop they took the
bold way for 99% of the scans or more.

| Queries a second; p99 | Flat | Tree |
|---|---|---|
| 64 nodes (f14e2e2) | **278; 1,400** | 279; 1,438 |
| 400 | **306; 1,316** | 276; 1,641 |
| 1,000 | 308; 1,313 | **425; 1,173** |

More gateways help until the nodes are full.

| Queries a second | 1 gateway | 2 | 4 |
|---|---|---|---|
| `mini_cube`, 64 nodes, gateways of two cores (f14e2e2) | 1,225 | 2,578 | 5,470 |
| Mixed, 400 nodes, flat (64c2552) | 159 | | 249 |
| Mixed, 1,000 nodes | 410 | 439 | 425 |

### Faults, loads and moves

Each row is the queries that began in that window.

| 400 nodes, closed loop | Lasted, s | Queries a second | p99 | p99.9 | Max | p99 against 1,316 |
|---|---|---|---|---|---|---|
| While 150 million facts load in 400 parts. One node is paused from 63 s in until after the commit | 412 | 254 | 2,058 | 3,076 | 4,338 | **1.56** |
| Of that, straight after the pause | 10 | 226 | 1,645 | 1,690 | 1,835 | 1.25 |
| Of that, while its files are copied | 54 | 195 | 2,196 | 2,455 | 3,653 | **1.67** |
| Around the commit | 10 | 216 | 3,549 | 4,251 | 4,338 | **2.70** |
| After it, while files move back | 56 | 246 | 1,632 | 2,719 | 3,713 | 1.24 |
| Two nodes destroyed, one a witness, until there are three copies | 71 | 236 | 1,854 | 2,080 | 2,421 | 1.41 |
| Four nodes join and another loses power for 25 s, until all has moved | 95 | 251 | 1,563 | 1,883 | 2,500 | 1.19 |
| Quiet again, with 10% more facts | 30 | 262 | 1,483 | 1,870 | 2,354 | 1.13 |

During the load, each class's p99 was between 2,038 and 2,080. A load [yields](../docs/guide/loading.md#from-many-machines) to queries,
which is why a tenth of the facts took longer than the first load.

| 16 nodes, 208 queries a second (f14e2e2) | Lasted, s | p99 | p99.9 | Max |
|---|---|---|---|---|
| Quiet, at the start | 25 | 269 | 477 | 697 |
| A node is paused | 10 | 195 | 387 | 428 |
| One is killed | 10 | 326 | 520 | 636 |
| Its files are copied, ending 49 s after its death | 33 | 303 | 529 | 660 |
| Files move back to it | 29 | 247 | 427 | 657 |
| Quiet again | 37 | 145 | 302 | 1,015 |
| 10% more facts load | 49 | **530** | 951 | 1,475 |
| After the commit | 16 | **825** | 917 | 1,262 |

The two quiet periods differ by more than the 1.5 times allowed, so this run can't settle that aim for faults and moves. The load misses it
against either. No fault was run at a fixed rate on 400 nodes.

**Losing two neighbours in the ring misses the aim.** The two nodes beside them hold last copies, which
are sent at full speed. That puts safety before latency. At 400 nodes, three copies took 84 s, with a p99 of 5.0 s,
and of 8.1 s in the worst 15 s (64c2552).

### Balance

| At 400 nodes, the busiest against the mean | Closed loop | Only queries on the 35% members | Fixed rate |
|---|---|---|---|
| Bytes on a disk | 1.05 | | |
| Rows that the queries scanned in a slice | 1.04 | 1.05 | 1.04 |
| Rows that they selected in a slice | 1.04 | 1.07 | 1.04 |
| A node's CPU time | 1.07 | 1.10 | 1.20 |
| A node's time in scans | 1.09 | 1.11 | **1.22** |
| Rows that a node scanned | **1.50** | **1.53** | **1.43** |
| Rows for each second of a node's CPU | 1.63 | 1.64 | 1.80 |

The slices' rows measure the skew of the facts alone, whichever replica answers. The rest of the unevenness in a node's rows is routing: gateways
send more work to nodes that answer sooner, so faster machines scan more.

While files move, the fullest disk reaches **1.37**. It was 1.12 once all the moves above had ended. The 1,000 nodes hold only
25 MB each, and are less even: the fullest disk had 1.52 times the mean.

### Sizing

| Resource | Measured | For each billion facts |
|---|---|---|
| Disk, three copies | 270 bytes a fact | 270 GB, and as much again free for loads, rewrites and repair |
| Node cores | 1.31 core-seconds a query, or 0.87 ns a fact | 0.9 for each query a second, at saturation |
| Memory | 4 GiB a node was enough for 1.1 GB of files | the files' size, to keep them all cached |
| Gateway cores, with PostgreSQL and the tunnels | 10 ms a query through the tree, and 29 ms flat | does not grow with the facts |

With the nodes saturated, 250 clients who never pause wait 250 divided by the throughput on average,
and p99 is 1.6 times that. At 70% of that throughput, p99 is under half a second.

### What stands in the way of 300 ms

Scans do. The nodes' machines were 94% busy in the closed loop, and scanned 700 million rows a second each. In profiles at 344 nodes (9393c17), query threads took 92% of a
machine, the network thread 1.4% and the tunnels 3%. No kernel dominates: adding to groups took 12%, and
selecting rows and matching ranges 6% each. Cubes answer only 9% of this workload. A dashboard waits in the same
queue as a cohort, so all classes have the same latency.

### Projections, not measured

These assume that a query's cost stays proportional to the facts, that work spreads as it did, and that
p99 stays 1.6 times the mean. They leave out the stragglers that a wider query meets, so they are lower bounds on cores.

| Facts | Node cores | Disk in use | Queries a second | p99 with 250 clients who never pause |
|---|---|---|---|---|
| 1.5 billion | 530 | 0.4 TB | 400 | 1 s |
| 1.5 billion | 1,750 | 0.4 TB | 1,330 | 0.3 s |
| 50 billion | 5,800 | 14 TB | 133 | 3 s |
| 50 billion | 12,800, as 400 nodes of 32 | 14 TB | 290 | 1.4 s |

## 0.4.0's figures

Four hundred one-core machines serve the [`hard` mix](../docs/reference/benchmarks.md) over 1.5 billion facts to 250 clients who never
pause at 176 queries a second, with a p99 of 4.9 s. While 150 million more load and a node is paused, **p99 is 9.2 s.**
No statement failed, and no checked answer was wrong, but every aim for speed is missed.

| | Aim | Measured | |
|---|---|---|---|
| Quiet | 450 a second | 176 | missed |
| A night and a paused node: p99 | 1.5 s | 9.2 s | missed |
| Its p99 in each ten seconds, and each class but wide tops | 3 s | 2.8 to 9.9 s; 8.4 to 10.7 s | missed |
| Its acknowledgement, and its cost in throughput | 110 s; 15% | 144 s; 42% | missed |
| The same p99 at [the year's end's density](#the-years-end) | 3 s | 11.1 s, on 50 machines | missed |
| The minute after a rack loses power: p99 | 3 s | 4.7 s | missed |
| 400,000 facts in 400 parts, beside the queries | 10 s | 33 s | missed |
| Three copies again, after two neighbours are destroyed | 40 s | 56 s | missed |
| A power cut of every machine, within 4 s of an acknowledgement | nothing is lost | nothing was | met |

Release 0.3.0 had 202 a second, and a p99 of 4.0 s during a night that took 334 s. That was on other machines and other statements,
so these runs can't say which release is faster. [The journal](tail-at-400.md) has the other runs.

### The method

| | |
|---|---|
| Nodes | each on its own virtual machine, with one core, 4 GiB and two disk folders, in ten racks |
| Other machines | four gateways of four cores, five catalog servers of two, and one client |
| Hardware | shared hosts, which took about 5% of a busy core. A slice's scan took from 0.17 to 1.4 ms, by machine. The network is tunnelled, uses the machines' cores, and has a round trip of 2 ms or more |
| Facts | `shellcube-generate --rows 1500000000 --seed 67733850 --part I/400 --by-participant`. The seed was fresh, and each machine loads its own part |
| Queries | `shellcube-drive --mix hard`: 250 clients in a closed loop, with the result cache off. No statement repeats within a run |
| Cubes | 435 learned cuboids in 1.9 GB, after 5,000 statements. **`optimize` was stopped** after 435 s, with 186 left to build, and background learning was turned off |
| Build | 0.4.0, at 084d55e3 |

Each figure is from one run, and the faults came after the night, on more facts. The quiet period lasted 50 s. A night's figures run from the load's start until 30 s after its commit.
One node's process was paused from 20 s into the load until 15 s after the commit.

DuckDB answered 58 statements over the raw files. They were of every class, and were chosen for having few groups.
Shellcube's answers matched just after the night, with the rack down, and after the power cut. So did 56 at the year's end's density.
Another 5,265 answers were the same with cubes and without. No other answer was checked.

Not measured on separate machines: nodes of several cores, and 1,000 nodes.

### Latency by class

The fixed rate was 70% of the quiet one, for 38 s with no load. Its statements are timed from when they were due.

| ms | Quiet: p50 | p99 | A night and a pause: p50 | p99 | Max | Fixed rate: p50 | p99 |
|---|---|---|---|---|---|---|---|
| `dashboard` | 1,393 | 4,686 | 1,781 | 8,426 | 9,978 | 72 | 705 |
| `drill_down` | 1,524 | 4,882 | 2,209 | 9,003 | 9,877 | 132 | 647 |
| `cohort` | 1,532 | 5,014 | 2,306 | 9,161 | 9,828 | 147 | 692 |
| `across_visits` | 1,548 | 4,948 | 2,311 | 9,366 | 9,873 | 167 | 680 |
| `ad_hoc` | 1,548 | 4,981 | 2,323 | 9,392 | 9,737 | 198 | 778 |
| `wide_groups` | 1,753 | 5,276 | 2,760 | 10,680 | 12,516 | 537 | 1,654 |
| `wide_top` | 1,745 | 8,847 | 2,999 | 22,536 | 51,609 | 524 | 2,095 |
| `hierarchy_top` | 1,606 | 6,414 | 2,230 | 8,989 | 11,475 | 291 | 1,040 |
| All | 1,507 | 4,882 | 2,130 | 9,161 | 51,609 | 132 | 905 |

### Other work

| | Took | Queries a second | p99 |
|---|---|---|---|
| The first load, with late parts and one restaging | 262 s | | |
| `optimize`, until its first cuboids served | 19 s | | |
| A second night and pause, **with no wide tops**, while cuboids lagged | 105 s | 120 | 6.0 s |

Every machine had at least 1.1 GiB available during `optimize`.

### Cubes

The same quiet statements ran at 192 a second for 20 s, and at 176 with `use_cubes = off`. Each took 1.8 core-seconds, against 2.2.
Cells wholly answered 17% of statements. In the gateway, 96% of those took at most 100 ms, and 99% at most 300 ms.

### The year's end

Fifty such machines and one gateway had 437.5 million facts, which is as many for each core and GiB as 56 billion on 400 nodes of 16 cores and 64 GiB.
They were a history and 365 nights, in five batches. `optimize` was stopped after 400 s, with 582 of 948 cuboids.

Quiet, they served 78 a second with a p99 of 5.5 s. During night 366, which took 20 s, and with a node paused from 2 s in, they served 52.

### What stands in the way

| Limit | Evidence |
|---|---|
| Scans | At 1.8 core-seconds a statement, 250 clients wait over 1.1 s on average, whatever the order of service |
| Statements that end in an exchange | They move up to 20 MB/s through each node, and the slowest nodes fall seconds behind. The quiet p99 was 1.9 s for 30 s with none, and 5.7 s for 20 s with two. The night met about eight |
| A builder that stops answering during a load | With another node paused, all 400 parts had to send their facts again |
| Lagging cuboids | The 30 s after the night's commit had about 97 queries a second |

### The sizing

Three copies take 216 bytes a fact. Leave as much again for loads and repair. 4 GiB for each core served both densities.
Gateways spent 41 ms of CPU on a query, tunnels included.

| Facts, billions | Cores | Queries a second, quiet | Mean wait of 250 clients | Disk | |
|---|---|---|---|---|---|
| 1.5 | 400 | 176 | 1.4 s | 0.3 TB | measured |
| 1.5 | 1,200 | 530 | 0.5 s | 0.3 TB | projected |
| 15, after 90 nights | 6,400 | 280 | 0.9 s | 3.2 TB | projected |
| 28.5, after 180 | 6,400 | 150 | 1.7 s | 6.2 TB | projected |
| 56, after 365 | 6,400 | 78 | 3.2 s | 12 TB | projected from 50 cores |
| 56 | 25,600 | 310 | 0.8 s | 12 TB | projected |

Projections take throughput to follow the cores for each fact, and leave out the stragglers that more nodes bring.
During a night, p99 was 3.5 to 6.5 times the quiet mean wait. So a p99 of 3 s needs about 1,200 such cores on day one, and 24,000 to 45,000 at the year's end.
Clients who pause need far fewer: see the fixed rate above.
