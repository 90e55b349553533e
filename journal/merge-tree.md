# Naming slices, and merging flat or through a tree

## Parcels

**Problem.** A node may answer only for exactly the files that a version names. At 400 nodes a table
has 4,096 slices, and a digest for each would be 64 KB a query before any holder was named.

| Option | Why not |
|---|---|
| Every node keeps the whole state | Each commit, compactions included, would send the whole of it to every node |
| A digest for each slice, with the list sent on a miss | The size above. And a node inside the tree has no lists to send |
| A digest for each set of slices with the same holders, taught ahead | Chosen |

Requests then grow with the nodes and not the slices. There is one way to heal: a node that doesn't
know a parcel says so, the reply climbs the tree, and the gateway teaches it again. The cost is that
a parcel fails as a whole. So a node also knows each of its slices as a parcel of one, and a gather that
has been stuck for a second asks for those. A list of slice numbers in the request was the other way,
but an older node would ignore it and answer for them all. A slice of which each holder has lost a
different file still waits for repair.

## Flat against tree

Both are built, and `SHELLCUBE_TREE_FROM_NODES` chooses. These runs had all the nodes as processes on
8 cores of a shared machine (load average 110 to 285), with too little data for scans to matter. So
they show overhead only, on loopback. The mixed workload, 32 or 64 clients:

| Nodes | Gateway CPU a query, ms: flat | Tree | All nodes' CPU, ms: flat | Tree |
|---|---|---|---|---|
| 64 | 0.93 | 0.61 | 10 | 16 |
| 300 | 4.3 | 0.88 | 40 | 50 |
| 400 | 6.3 | 1.8 | 80 | 120 |
| 1,000 | 18.3 | 4.0 | 206 | 582 |

The tree at 1,000 nodes was still opening its connections, so its last figure is too high.

The first guess was to use the tree from 48 nodes. At 64 it saved the gateway 0.3 ms, cost the nodes
5 ms, and lowered throughput from 606 to 438 queries a second. It asks only a few more nodes (33
against 26). The likely reason for the rest is that a flat gateway's requests for different queries
share packets and wake-ups, and a tree's come from many senders. The tree never won on throughput
here, where the gateway shared the nodes' cores. Its use is to keep the gateway's work from growing
with the cluster, so it starts at 100 nodes.

A branch is a fixed stretch of the ring, so a node talks only to its neighbours: two nodes that were
looked at had 104 and 171 descriptors in the cluster of 1,000.

### On separate machines

250 closed-loop clients, four gateways of four cores, and the 106 machines of [scale.md](scale.md):

| Nodes | Facts | Queries a second: flat | Tree | p99, ms: flat | Tree | Coordinator's CPU a query, ms: flat | Tree |
|---|---|---|---|---|---|---|---|
| 64 | 240 million | 271 | 250 | 1,990 | 1,767 | 3.5 | 2.0 |
| 344 | 1.5 billion | 253 | 230 | 1,568 | 2,197 | 10 | 2.9 |
| 400 | 1.5 billion | 279 | 260 | 1,423 | 1,945 | 11 | 2.5 |
| 1,000 | 100 million | 312 | 526 | 1,585 | 955 | 18 | 3.1 |

Where scans fill the nodes, flat wins if the gateways have cores to spare. My first guess was the
tree's hedges, 0.3 a query against none. But that is 0.3 of some 150 requests, and a simulation
gave the same loss from uneven queues alone. The prices were retuned for that before the row for 400, where flat still wins by 7%.
Where scans are short, the gateways are the limit and the tree wins outright: flat kept them 73% busy
and the nodes 29%. So no number of nodes makes the right default, and
gateways now choose by the queues ([tree-or-flat.md](tree-or-flat.md)). On 400 separate machines they chose flat, for 306 queries a second against the
tree's 276, and at 1,000 nodes the tree, for 425 against 308.

## Merging in partitions

For 2 million rows grouped by site, dose and date, the gateway's merge and finish took a median of 586 and
506 ms in two runs on one thread, and 355 and 448 ms in hash partitions on 16, on a busy machine.
The hope that cache-sized partitions would pay even on one thread was wrong: 655 and 616 ms against
288 and 380, since the copying costs more than the misses. So partitions are used only when four
cores are free.
