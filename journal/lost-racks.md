# Lost racks, and who takes their work

**Problem.** On [50 nodes of eight cores](one-budget.md#nodes-of-eight-cores), losing five took 178 statements a second to 48, and nothing was repaired in 240 s. The guess was that
the lost nodes' work stays with their neighbours. **It was mostly wrong.**

## What separate machines showed

One run of the same code on 30 nodes of eight cores, with each node's metrics every five seconds. A rack of three took 159 a second to 75.

| Seen | Cause |
|---|---|
| Caches were already being evicted in the row's first five seconds, from 8.4 GB to 4 and later to under 1 | A round of cuboids, begun 70 s before, and heavy statements. The night's worst windows also fell in scans for cuboids, and its pause cost a tenth for 20 s |
| Queues of 700 parcels beside idle nodes | A stretch of such nodes in a ring too small to trade third homes |
| Repair fell from 130 files a round to 25 when cuboids began to catch up | It had no precedence in the budget |
| The paused node's repair fell to two files a round, and moving them back took nearly two minutes | Under 32 nodes there were no stand-ins, so a few neighbours received everything |
| Six new layouts and about 1,200 copies during `optimize`, with no fault | Probably staged pieces, which made a node look small and half full. A unit test shows that they can |

Two things about the 50 needed no run. A silent rack got no stand-ins for ten minutes, by design. And the dead machines were counted among the idle, which was 10 of the 27 points.

## The choice of holders

All of these are simulated, by `experiments/query_path/tree_simulation.cc`, as means of three or four seeds. Seeds differ by a tenth, and a p99 by about as much.

With sound caches, **50 nodes of eight cores lose only the rack's tenth:** 306 a second to 277, with no core idle. If a copy that isn't cached costs 1.75 times as much, it is 268 to 229.

| 400 nodes: a second; p99, s | Quiet | A rack lost | A twentieth slow |
|---|---|---|---|
| As it was | 286; 1.68 | 235; 2.00 | 276; 1.81 |
| A toll on each node, which grows while its replies are later than the others' | 286; 1.75 | 245; 2.16 | 274; 1.96 |
| **Racks come round the ring in no fixed order** | 287; 1.68 | 246; 2.06 | 275; 1.81 |
| That, and tolls | 285; 1.73 | 245; 2.10 | 275; 1.88 |
| That, and a queue's price squared | 286; 1.70 | 250; 2.04 | 276; 1.84 |

The ideal with a rack lost is 257. The new order adds no mechanism and moves nothing, since only new nodes are seated by it. It also spreads repair's sources over all the racks.
Its price is that nearly any three racks now share some shard, where only neighbouring ones did, though each three share less.

| 130 nodes, each 2.5 times slower for 7% of the time | A second | p99, s |
|---|---|---|
| As it is | 167 | 2.73 |
| Tolls; the price squared; moving requests at 1.2 times the usual latency | 166; 168; 166 | 2.64; 2.66; 2.64 |
| Each gateway admits 35 scans; 25 | 165; 164 | 2.67; 2.58 |

A cheaper request on nodes of eight cores gained 0 to 4% of p99. None of these was kept: `experiments/placement/tolls.patch` has the prices.
**So p99 is still not 1.5 times the mean.** The simulated nodes are 99% busy, and a statement waits for the work of those ahead of it, [whoever does it](even-waits.md#what-is-left).

On the 30 machines, when quiet, 49 of the slowest 70 statements were wide ones or studies, and some ran for 2 to 3 s after they had left the queue. The cause isn't known.
On three local nodes of four threads such scans did get several lanes, and merging those was seldom the delay. Of 143 that ran for over 0.3 s, 18 were mostly being overtaken, and the turns of 17 of those had receded.

## Repair

| Option | Verdict |
|---|---|
| A rack waits ten minutes, and one node 15 s | The first leaves a tenth of the shards' copies unmade, and the second copies a node for each short pause |
| Both wait 30 s, and last copies 15 | Built first. It left a lone node's shards with two copies for longer than in 0.4.1, and spared a night's paused node nothing |
| **A rack waits 30 s, and a lone node or a last copy 15** | Chosen. A rack that reboots is now copied in vain, within the budget. One of three racks still waits, since its copies could only join others |
| Stand-ins by a hash | Some would get two or three whole parcels, and the busiest sets the time |
| **The node with least to send and receive** | Chosen. For 40 of 400 nodes, the planner gives no node more than 11 of the 1,230 copies. For 5 of 50 it is 12 of 153 |
| A source for each file | Each round begins with the same sources, since it makes only its plan's first few. One node sent 21 |
| **Each megabyte from whichever holder has rested** | Chosen. It follows the holders' real budgets |

Repair now goes first within the budget. A node whose copy outlasts its round goes on when that ends, where it used to sit out the whole of the next. Neither was timed alone.
Nodes are awaited from 16 up, and not 32.

In the lab, 30 nodes with 3 million facts lost a rack of three under 250 clients. They had three copies after 35 s, no statement failed, and 254 checked answers were right.
Its files are tiny and its gateways saturated, so it says nothing of speed. At 400 nodes and the budget's floor, 11 files of 36 MB would be there after about 150 s.

**Homes moved while nodes were awaited,** which a test of the planner found. Trades measured distance without going round the ring, so they changed when its first node left.
And with few racks, the nodes on each side of a gap were parted for sharing one. The awaited now keep their seats while the ring is arranged.

## Left

- Rings of under 32 nodes trade no third homes, and a cluster that exists keeps its racks' order.
- A stand-in's few slices are priced as a whole parcel.
- A false alarm still moves a node's whole queue. One gateway of the 30 machines logged 59 silences in a quarter of an hour.
