# On separate machines

`docs/scale.md` has the figures. This is how they were got, and what was wrong on the way.

## Getting 400 nodes

The plan was 400 machines of one core. Requests for hundreds of machines, and often for twenty, could
not be met. What could be had was about 75 of one core and 42 of eight, so the large machines run eight nodes
each. At 344 nodes the two kinds scanned alike, 628 and 627 million rows a second for a node. But the mix has fewer
machines to straggle and fewer links, so it flatters 400 separate machines by an unknown amount.

Only the eight-core machines generate and feed the large table. Its staging needs about as much disk as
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
