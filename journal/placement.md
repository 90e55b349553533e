# Replica triples, chained declustering or scattered replicas

**Problem.** Most queries need one replica of every slice. On small virtual machines a request costs
about as much as scanning many slices, so few nodes should be able to cover a table. But when a node is
down its work must spread, since every query waits for the busiest node.

All three are built: chained in `src/cluster/placement.cc`, the others in `experiments/placement/`.
`experiments/placement/run.sh` feeds each to the real repair planner and the gateway's real choice of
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
