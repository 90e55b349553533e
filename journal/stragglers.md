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

## Who scans most

On 16 machines the busiest node scanned 1.34 times the mean, and unequal machines were the first
guess. Sixteen one-thread processes on one machine showed two causes:

| Load | Before | After |
|---|---|---|
| 135 a second | 1.40 | 1.04 |
| 400 a second | 1.35 | 1.10 |
| 250 clients, saturated | 1.26, 1.30 | 1.26 |

Below saturation it was always the last node, and the fault was ours. Parcels were dealt out from the
same point of the ring, each pushed on to the next holder if its first was taken, and what was left
landed on the last. The starting point moved only in rings of up to 12, and now moves in all.

At saturation the busiest node differs from run to run. Every node has a queue, so each scans as fast
as its core allows, and the cores of that busy machine weren't equal. Simulated equal nodes stay
within 1.1. Evening out the rows there would only idle the faster nodes.

On 400 nodes the busiest scanned 1.56 times the mean, so the causes were counted apart: facts by slice,
where each query counts once whoever scans it, and scans and seconds by node. These are 16 one-thread nodes,
each pinned to a core, on 10 million facts, for 5 s each. Other programs used those cores, so they weren't
equal. The "35%" rows add that region or compound to the mixed workload's filters. Busiest against the mean:

| Load | Rows selected, by slice | Rows scanned, by node | CPU | Rows a second of scanning |
|---|---|---|---|---|
| Mixed, 250 clients, two runs | 1.07 | 1.18, 1.29 | 1.06, 1.04 | 1.17, 1.30 |
| Mixed, at 60% of that | 1.07 | 1.14, 1.22 | 1.09, 1.17 | 1.19, 1.15 |
| 35%, 250 clients | 1.07 | 1.21, 1.16 | 1.05, 1.06 | 1.19, 1.16 |
| 35%, at 60% | 1.07 | 1.51, 1.16 | 1.51, 1.11 | 1.46, 1.12 |

In the run with 1.51 the other programs took so much that the cluster fell behind. Sixteen nodes sharing two
or eight such cores gave 1.10 to 1.78 in rows, again about the spread of their speeds.

So the facts add 7% for a slice, and less for a node's two dozen, whatever the member. A node's rows follow its
speed. The simulation of 400 equal nodes gives 1.11 to 1.16 in rows and 1.01 to 1.13 in CPU. With speeds of
sigma 20% it gives 1.5 to 1.7 in rows, as the machines did, and in CPU 1.1 at saturation and 1.3 at a fixed rate.
Nothing was changed: on unequal machines, equal rows would make every query wait for the slowest.

One client alone was another matter: on 400 machines the busiest scanned 1.9 times the mean, and one 0.08. An
idle cluster gives each node one parcel, but dealt them in order, and passed one to the next holder if that was
a quarter cheaper and still free. That holder's own parcel then moved on too, until some node had two. So a node
1.4 times slower was spared by making another take twice as long. All parcels now start at their first
holders, and one moves only if that shortens the longer of the two nodes' times.

On the same machines a query that sent the gateway gigabytes failed with "no holder answers", though all were
up. The likely cause is that answers to probes queued behind the replies. Any bytes from a node now count as hearing it.

## Two faults of the merge tree

The simulation above has one level. `experiments/query_path/tree_simulation.cc` runs the same code at
both, with 400 one-core nodes, four gateways, 3.3 ms a parcel, and 280 µs of CPU for each message.

**It answered nothing at all.** When 250 clients start together, the typical latency is still that of
an idle cluster. So every node probed its 33 neighbours every 15 ms, which is more than a core, and no
scan ended to correct the estimate. A real network thread can take only half a core, so this would be a
long stall there, and not for ever. The wait now doubles with each probe, until a request is answered.

**Hedging late branches cost a tenth of the throughput**, with speeds that vary by a sigma of 20%. The
slowest stretch of the ring is always late, so the whole budget went to asking it everything twice.

| 250 clients, simulated | Queries a second | p99 ms |
|---|---|---|
| Equal nodes | 266 | 1,023 |
| Unequal, branches hedged like parcels | 232 | 1,959 |
| Unequal, branches hedged after ten times as long (chosen) | 259 | 1,700 |
| The same, with a request priced at 0.1 of a parcel and not 0.7 | 269 | 1,658 |

The last makes 200 requests a query in place of 174. It was left, since small tables would pay for it.

On 344 real nodes with those two changes, the tree still served 230 queries a second with a p99 of 2.2 s,
against 253 and 1.6 s for flat gathers. The simulation, with a sigma of 25%, gave much the same, and
showed hedges of only 0.1 of a query's 150 requests. The queues were uneven. A merger hears from each
node about twice a second but forgot its queue in half a second, and ignored a pace under 1.5.

| Simulated, means of three seeds | Queries a second | p99 ms |
|---|---|---|
| As it was | 229 | 1,835 |
| Queues remembered for 3 s | 234 | 1,752 |
| Pace counted from 1.1 | 229 | 1,651 |
| Both (chosen) | 239 | 1,491 |

With a node paused, on a fourth seed, both gave 223 and 1,337 against 208 and 1,860. The price is that
quick machines take more of the rows: at 170 a second the busiest scanned 1.53 times the mean, from
1.39. Equal nodes stayed at 1.1.

## Moving what is left behind

With every node busy, p99 is set by the nodes that are behind. One costly scan of three parcels holds its node for half a second or more, and
prices count parcels and not their cost. A hedge came only at three times the usual latency.

The simulation, with 400 nodes, trades, one node paused and a sigma of 1.4 in the queries' cost. Means of three seeds, between which p99 varies by about a tenth:

| A request is repeated elsewhere | At | Budget | A second | p99, ms |
|---|---|---|---|---|
| Hedged, as before | 3 times | 5% | 299 | 1,987 |
| Hedged sooner while the budget is full | 1.5 | 5% | 295 | 1,521 |
| The same | 1.2 | 10% | 258 | 1,378 |
| Hedged if an earlier request is open on that node | 1.25 | 15% | 235 | 1,477 |
| Moved, if its query's scans are short beside its wait | 1.5 | 15% | 297 | 1,532 |
| Moved if an earlier request is open | 1.25 | 15% | 308 | 1,508 |
| **Moved if both** | 1.5 | 15% | 310 | 1,550 |

A hedge leaves the first request queued, and an old request is about to be served, so early hedges mostly run twice. A move cancels it. An earlier open
request shows that it hasn't begun on a node of one thread, and the second test limits the waste on a node of many. The losers are in
`experiments/scheduling/hedge_or_move.patch`.

On 100 machines moves at first gained nothing, because the tail had another cause: two wide tops that went on to exchange their groups stalled every node
for 3 s. An exchange is thousands of small works, each with an old statement's place in the queue, and its merges go first. It is now heavy work.
These are 26 s of the same statements on 412 million facts, one run each. The last two rows are of a later source, which had other changes too.

| | A second | p99, ms | The longest, ms |
|---|---|---|---|
| Trades alone | 192 | 3,684 | 5,302 |
| With moves, at 1.25 | 183 | 3,444 | 5,759 |
| With heavy exchanges, and no moves | 198 | 2,532 | 3,690 |
| With both, at 1.5 | 193 | 2,195 | 3,549 |

An earlier build, in a chain, had a p99 of 2,234 on those statements, with no such stall. I did not find why it escaped.
