# On separate machines

`docs/scale.md` has the figures. This is how they were got, and what was wrong on the way.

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
