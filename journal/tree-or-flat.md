# Why the tree lost at 400 nodes

**Problem.** On separate machines the merge tree served 260 queries a second at 400 nodes, with a p99 of
2.0 s, and flat gathers 279 and 1.4 s. At 1,000 nodes the tree was 1.7 times as fast
([merge-tree.md](merge-tree.md)). No one number of nodes makes the right default.

**Method.** `experiments/query_path/tree_simulation.cc` runs the real `Gather` and `NodeTracker` on 400
simulated one-core nodes and four gateways. Machines differ, and drift, by a sigma of 20%, queries by a
sigma of 1, and a message costs 140 µs at each end. Figures are means of three seeds, or of six where
marked. It gave about the loss that the machines had.

| 250 clients | Queries a second: tree | Flat | Requests a query: tree | Flat |
|---|---|---|---|---|
| As on the machines (six) | 272 | 286 | 182 | 163 |
| Messages cost nothing | 283 | 291 | 184 | 164 |
| Equal machines | 261 | 284 | 165 | 139 |

The last two rows had fixed favourites, described below.

| Guess | Found |
|---|---|
| Merges wait behind scans | No. They go first, and a scan yields after a slice. The simulation loses as much with merges that cost nothing |
| A merger probes its quiet neighbours | 4 to 9 probes for 180 requests. Allowing ten times the quiet changed nothing |
| Choice is confined to a branch | A little. Four branches in place of twelve saved 10 of 176 requests, and gained under 1% |
| The messages' CPU moves from the gateways to the nodes | About half the loss. A flat gather borrows 16 cores that the nodes don't have |
| A merger has old news of its neighbours' queues | Probably the rest, and the tail. It hears from each about twice a second, and a gateway about twenty times |

## Options

| Option | Result |
|---|---|
| The gateway chooses the holders, and mergers obey | Not built. It would hear of an idle node only when the whole branch had answered |
| Each gateway keeps to a few mergers for ever | p99 1,382 ms against 1,512 in the closed loop. But on equal nodes at a fixed rate the busiest used 1.22 times the mean CPU, from 1.13 |
| Favourites change every 2 s | Balance is back at 1.13. In the closed loop, 264 a second and 1,764 ms against 272 and 1,502 (six): a new favourite takes a second of queries before its first reply |
| The same, only while replies take under 250 ms (chosen) | At 176 a second the median is 88 ms against 107, and p99 is unchanged (six). The closed loop is as it was |
| Go flat while the gateway has cores to spare (chosen) | The whole difference, where it applies |

The cost of messages is in the nature of a tree, so tuning could not close the gap. What decides is which
side is short of cores. A gateway needn't measure its CPU to know: if scans wait on the nodes for a time
W, at most its running scans end in each W, which bounds what flat gathers would cost it. If it
overreaches, the nodes' queues drain, W falls, and it returns to the tree. By that rule the machines
above are flat at 400 nodes (0.7 of the 1.8 core-seconds allowed) and use the tree at 1,000 (1.9
against 0.9), and an idle cluster always uses the tree.

With 120 node processes on one busy machine, two clients made no flat gathers, and 250 made 1,108 of 3,262.

Reading the code for this showed that each reply made a gather look at all its parts, under the
gateway's one lock: a third of a million steps for one flat query at 1,000 nodes. It now looks only
after a failure or a silence. That gain wasn't measured by itself.
