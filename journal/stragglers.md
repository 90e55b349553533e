# Stragglers

**Problem.** Every scan needs every slice, so one paused node stalls a third of all queries. At peak
load a request spends most of its time queued, so lateness alone can't tell a paused node from a
busy one, and hedging on it would add load just when there is none to spare.

**Design.** There are two mechanisms. A node that has been quiet is probed, and the probe skips its
queue. No answer means that it is silent, and all its work moves, with no budget, since nothing is
done twice. A node that answers but is late gets hedged within 5% of requests.

## What the simulation showed

12 one-core nodes, 250 closed-loop clients, simulated time. Healthy: 1,800 queries a second, p99
200 ms.

| Fault | Queries a second | p99 ms |
|---|---|---|
| One node paused | 1,606 | 202 |
| One node dead | 1,603 | 201 |
| One node ten times slower, priced by queue length and lost hedges | 1,582 | 383 |
| The same, priced by pace too | 1,590 | 216 |

The wrong guess was that queue length is enough. It makes the queues equally long, and the slow
node's then takes ten times as long. A node's average latency is no help, since queries differ so
much in cost. But slices are fair samples, so time for each row can be compared between the nodes
that answered *the same query*. That ratio is the pace.

Choosing holders is a shortest path along the ring, in which one more request costs 0.7 of a parcel.
Taking whole nodes greedily was rejected on paper: a dead node's two neighbours would each get half
of all queries with three parcels, 1.5 times their share. The path passes the excess along the ring,
and the runs above keep 89% of the throughput with 92% of the nodes.

## What it missed

The history checker found a statement that waited two minutes. A deadlock had stopped one worker on
a node that still answered probes. That was a bug of its own, but the gather should have survived
it. A request was hedged only once, so a failed hedge left it waiting for ever. The simulation never
saw this, because its slow nodes always finished. Hedges now repeat, and it has a node that doesn't.

## On real processes

12 nodes on 8 cores, 2 million rows, the ten seconds before the fault against the ten in which it
fell. The machine was shared (load average over 100), there was one run of each, and no query failed.
A stopped process frees its cores here, so this tests detection and not lost capacity.

| Clients | Fault | p99 ms | p99.9 | Maximum |
|---|---|---|---|---|
| 250, closed loop | pause | 311 → 360 | 411 → 391 | 497 → 418 |
| 250, closed loop | kill | 291 → 364 | 327 → 400 | 363 → 439 |
| 700 arrivals a second | pause | 41 → 44 | 54 → 58 | 62 → 67 |
| 700 arrivals a second | kill | 45 → 43 | 55 → 54 | 64 → 68 |

Those four faults were the only four times that a node was called silent.

With 400 node processes on 8 cores there were thousands of false alarms. That looked like a
feedback loop, since an alarm repeats work and was passed along the merge tree at once. So a late
probe now raises the patience immediately, and only half a second of silence is passed on. The count
didn't fall (3,552 before, 4,470 after). Counting again later showed why: all of them came in the
first seconds, probably from the nodes' first TLS handshakes with their neighbours, and none in the
next 24 s. The two guards stayed, as the loop is possible, but they were not the cure for this.
