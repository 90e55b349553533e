# Placement

## Participant slices, or hierarchy codes alone

**Problem.** Classic MDHF gives each disk some combinations of hierarchy members, so a selective query
asks few disks. Shellcube places by participant, and fragments by hierarchy only inside a slice. That
was chosen by argument: one region and one compound each hold 35% of the facts, and distinct counts of
people must add across disks. `experiments/placement/by_hierarchy.cc` tests the argument.

| Placement | A disk holds |
|---|---|
| participants | a hash range of participants, as in the product |
| round robin | fragments of one region and one compound, dealt in turn: classic MDHF |
| ranges | an equal range of the rows, ordered by region, drug class, compound, year, clinic and site |
| packed | fragments of one value of all six, the largest first, each to the emptiest disk |

**Measured.** 10 million generated facts (seed 1) were built into runs for each placement by the
product's run builder, with its adaptive fragments inside every disk. The 2,507 statements of the mixed
workload ran once on a real cluster, and the 2,301 cuboids that reached the scanner were recorded; cubes
answered the rest. The real scanner then ran each cuboid on each disk, and the real merge joined the
parts. That gave the bytes, the disks asked, and the CPU time of each scan and merge. A disk is a set
of runs in memory, so no device was read. A disk whose fragments were all skipped counts as not asked,
as if the gateway knew every zone. The machine was busy, so the placements took turns on each cuboid.
Each figure is from one run. Between two runs, the first placement's scans took 14.0 and 12.9 ms.

1,300 of the cuboids count distinct participants. By hierarchy, a participant is on many disks, so
those were run in two ways.

- *Exact:* each disk returns its (group, participant) pairs, and they are merged. For every cuboid, the
  number of groups and the totals of the counts of facts and people matched in all four placements.
  This uses the general `GROUP BY`, and a kernel made for it would be faster.
- *Free:* the disks' counts are just added. The answers are wrong, and no exchange could be cheaper.

**Modelled.** Throughput and p99 come from a queueing model fed with those times: one core beside each
disk, first come first served, 250 closed-loop clients, 0.1 ms for each request, and three chained
copies, of which the least busy is asked. The merge is shared evenly, and the network costs nothing.
Real nodes put short queries first, and take several slices in one request; the model does neither.

32 disks, all cuboids. The busiest disk is given as a multiple of the mean, before the choice of a copy.

| Placement | Stored MB | Busiest disk: stored, read | Disks asked | Exact: CPU ms, kB sent | Exact, modelled: a second, p99 ms | Free, modelled: a second, p99 ms |
|---|---|---|---|---|---|---|
| participants | 868 | 1.04, 1.04 | 32 | 14, 25 | 1,834, 150 | 1,962, 140 |
| round robin | 1,071 | 4.35, 4.76 | 31.5 | 144, 3,960 | 151, 2,201 | 901, 343 |
| ranges | 1,046 | 1.07, 1.06 | 27.2 | 112, 3,388 | 273, 1,290 | 1,986, 145 |
| packed | 1,110 | 1.00, 1.01 | 32 | 177, 4,834 | 176, 1,959 | 1,587, 179 |

Parts of the workload, and more disks, with the free exchange. Each cell has the busiest disk's bytes
read, and then the modelled queries a second and p99 in ms.

| Cuboids | Disks | participants | round robin | ranges | packed |
|---|---|---|---|---|---|
| all | 128 | 1.07; 4,385, 60 | 16.4; 1,253, 250 | 1.23; 5,137, 54 | 1.02; 3,879, 69 |
| the 1,001 with no distinct count | 32 | 1.04; 2,088, 131 | 4.71; 1,468, 192 | 1.06; 2,469, 113 | 1.01; 2,069, 132 |
| the same | 128 | 1.07; 4,525, 59 | 16.2; 2,116, 135 | 1.25; 5,972, 46 | 1.03; 4,494, 59 |
| the 89 that pick the 35% region or compound | 32 | 1.05; 3,259, 83 | 10.4; 1,316, 243 | 2.72; 2,347, 128 | 1.18; 2,923, 94 |
| the same | 128 | 1.11; 5,829, 45 | 39.4; 1,433, 223 | 3.11; 5,551, 50 | 1.26; 5,541, 48 |

**Chosen: participants**, as before, but for one of the two reasons more than the other.

- Distinct counts decide it. Made exact, they cost the best placement by hierarchy eight times the CPU
  and 135 times the bytes on the network.
- Classic round robin fails on skew alone. The fragment of the heavy region and the heavy compound has
  about an eighth of the facts, so its disk has 4 times the mean among 32 disks, and 15 among 128.
- A wrong guess: that skew rules out every placement by hierarchy. Equal ranges cut the heavy members
  up, and their busiest disk reads only 1.06 to 1.23 times the mean over the whole workload. With no
  distinct counts they *win*, by 18% on 32 disks and 32% on 128. They lose their balance only on queries
  for the heavy members, and their bounds would have to move as batches arrive. A table with no entity
  might do better placed so. That is not built.
- Few queries are selective on the placing dimensions, among 140: even ranges ask 79% to 85% of the disks.
- Placing by hierarchy takes 20% to 40% more bytes. The likely cause is that a participant's facts no
  longer form long segments, which store what never changes once.

Not measured: cohorts that span visits, which the mixed workload lacks and which would need a further
exchange by hierarchy; real disks; and any placement but ours on real machines.

## Replica triples, chained declustering or scattered replicas

**Problem.** Most queries need one replica of every slice. On small virtual machines a request costs
about as much as scanning many slices, so few nodes should be able to cover a table. But when a node is
down its work must spread, since every query waits for the busiest node.

All three are built: chained in `src/cluster/placement/placement.cc`, the others in `experiments/placement/`.
`experiments/placement/compare.cc` feeds each to the real repair planner and the gateway's real choice of
replicas (a greedy cover for scattered, whose neighbours share nothing). The nodes are *simulated*: one
core each, first come first served, 250 closed-loop clients. Throughput is the share of all cores spent
scanning. A cheap request costs one slice's scan, and a costly one sixteen.

| Nodes | Placement | Nodes asked | Cheap: all up, one down | Costly: all up, one down | Repair: slices copied, by the busiest node | Loss if three die |
|---|---|---|---|---|---|---|
| 15 | triples | 5 | 0.95, 0.63 | 0.61, 0.41 | 26, 13 | 1.1% |
| 15 | chained | 5 | 0.95, 0.89 | 0.61, 0.49 | 36, 12 | 3.3% |
| 15 | scattered | 11.7 | 0.92, 0.86 | 0.41, 0.38 | 25, 4 | 25% |
| 63 | triples | 21 | 0.94, 0.65 | 0.59, 0.41 | 24, 12 | 0.053% |
| 63 | chained | 21.1 | 0.94, 0.91 | 0.59, 0.49 | 34, 13 | 0.16% |
| 63 | scattered | 49 | 0.91, 0.90 | 0.40, 0.39 | 23, 3 | 1.3% |
| 399 | triples | 133 | 0.96, 0.64 | 0.66, 0.44 | 31, 15.5 | 0.0013% |
| 399 | chained | 133 | 0.96, 0.95 | 0.66, 0.56 | 44, 17 | 0.0038% |
| 399 | scattered | 234 | 0.93, 0.92 | 0.52, 0.52 | 33, 1 | 0.039% |

**Chosen: chained.** It asks as few nodes as triples do, and works for any number of nodes.

- Triples lose a third of the *whole* cluster's throughput to one dead node, at any size, because its
  two partners serve every query. That alone would use up the 1.5x allowed for p99 after a fault.
- Scattered replicas repair up to 17 times faster, but ask nearly twice the nodes and are ten times as
  likely to lose data. At 200 MB/s, 17 slices of 40 MB would take under four seconds, which is small
  beside the 15 s spent deciding that the node is lost. That changes at 50 billion facts.
- A wrong guess: that a chain would absorb a dead node almost for free. With costly requests it loses
  15%, even at 399 nodes. There are only three ways to cover the ring with every third node, and going
  round the gap uses them unevenly.
- The chain copies 40% more than was lost, since closing the ring turns three windows into two and the
  spare slices move whole.

On real processes (100 nodes on one busy machine, 250,000 rows, chained), two neighbours were killed.
Every file had three copies again after 15.9 s, of which 15 were the wait, and 80 files were copied.
Throughput on real machines was not measured for the other two placements.

## Stand-ins for a lost node

**Problem.** On 400 machines, a paused node cost a quarter of the throughput for 54 s, and its shards took another 56 s to move back.
Its neighbours answer for it, supply its files and, as the new homes, receive most of them too.

| Option | Slices copied for one node of 400 | If it returns | Verdict |
|---|---|---|---|
| New homes after 15 s | 44, many to its neighbours | most of that again | Kept under 32 nodes, where no node is far |
| It leaves the ring but stays a home for 10 minutes, and far nodes stand in | its own 30 or so, none to a neighbour | none | Chosen |
| It stays in the ring too | the same | none | Witnesses, catching up and `status` all go by the ring. Not built |
| A different stand-in for each slice | the same | none | The senders set the pace, and three parcels would become thirty. Not built then: [see why it was later](repair.md) |
| The third copy always far along the ring | | | [Simulated](around-the-scan.md) at 3 to 11% more throughput. It would move a third of every stored cluster, and two lost nodes could still leave a parcel with one holder. Not switched then: [see below](#trading-third-homes) |

The counts are the planner's, which `Repair` in `build/tests/controller_test` checks for one and two lost nodes. With 34 real nodes, a
paused node's slices were each copied once, and it had them all when it came back. A node that never returns costs both kinds of copying, ten minutes apart.

A wrong first try: with stand-ins anywhere in the ring, one landed next to the gap. And since the gap's neighbours no longer received anything, they looked
idle and were chosen to supply the third copies. A holder now counts as burdened by what it answers for.

## Trading third homes

**Problem.** On 400 machines, ten nodes beside a paused one had 250 parcels queued while most were a fifth idle. Only two parcels
straddle any point of a chain, so a slow stretch can hand only two to each side.

These are from `experiments/query_path/tree_simulation.cc`, with the real gathers: 400 nodes whose speeds have a sigma of 25%, 250 clients and 50 µs a
message. Cells are queries a second and requests a query, as means of three seeds (of two where marked *).

| Homes of a parcel | Choice of holders | Flat | One paused | Two neighbours paused | One paused, through the tree |
|---|---|---|---|---|---|
| Three neighbours | shortest path | 222, 159 | 210, 158* | 217, 161 | 277, 188 |
| The same | greedy cover | | 211, 174* | | |
| Thirds traded at 21, by one pair in four | path, then shared requests | | 237, 172* | | |
| The same, by one pair in two | the same | | 236, 178* | | |
| Traded at 21, by all | path alone | | 305, 214* | | |
| The same | greedy cover | | 306, 183* | | |
| The same | path, then shared requests | 313, 193 | 308, 192* | 281, 196 | 267, 246 |
| Traded at 63 | the same | 310, 190 | | 270, 190 | 285, 263 |
| **Traded at 9** | the same | 309, 193 | | 285, 195 | 294, 223 |
| No neighbours: offsets of 7 and 32 | greedy cover | 308, 189 | | 309, 190 | 277, 278 |

**Chosen: trades at 9.** The nodes are then 99% busy, against 72%, and most holders stay within one branch of the tree.

- A trade is between node *ids*. With a fixed offset along the ring, one node that joins would change the third home of every parcel that spans it.
  Seven nodes added to 400 now copy 1.23 times their share, from 1.09, and that test's bound went from 1.15 to 1.25.
- There are still as many sets of homes as nodes, so three random losses are no likelier to lose data. Two lost neighbours leave one parcel with a last copy, and not two.
- Offsets of 7 and 32 look best with two neighbours paused only because those no longer share a parcel. Some other pair does. They would move two
  thirds of a stored cluster, and make half as many requests again in the tree.
- The greedy cover (`experiments/placement/greedy_cover.patch`) asks 5% fewer nodes with trades and 10% more in a plain chain. It would have been a second mechanism.
- With fifty racks of eight consecutive ids, labels forbid enough trades that some places in the ring are still straddled by only two parcels.

Two wrong guesses: that a few long links would do, as in a small world, and that farther is better. What limits the chain is local, so nearly
every parcel needs the third choice, and it needn't be far. Stand-ins turned out to answer queries already, once they have a whole shard.

**On 100 machines it gained nothing:** 194 statements a second in a chain, and 192 with trades, on the same statements and machines. The quiet chain
was already 97% busy there. The cluster had been stored as a chain, and moved its thirds in about half a minute with no queries.
[At 400](hard-mix-at-400.md) it was measured only together with other changes.
