# Many threads in a node, and many nodes on a machine

## Sixteen threads

The aim is 13 times what one thread serves. `experiments/query_path/one_node.py` gave one node of 084d55e3 all of 8 million facts, with learned cuboids, and the same 4,000 statements of `hard` in each run.
One thread and sixteen took turns three times. No statement failed, and the answers weren't checked.

| | One thread | Sixteen |
|---|---|---|
| Statements a second | 108, 39, 58 | 525, 217, 196 |
| Cores that other work left to the node | 0.86, 0.38, 0.46 | 5.2, 2.2, 2.0 |
| Core-ms a statement | 8.0, 9.5, 8.1 | 9.9, 10.2, 10.3 |

**The aim is not shown.** The machine's load was up to 260, so the rates say nothing. By CPU time, sixteen full cores would serve 13.0, 15.0 and 12.5 times as much. That leaves out any contention that only sixteen running threads have.

## What grows with the nodes

`experiments/many-nodes/growth.py` ran one-thread nodes on four shared cores, with 100,000 facts and then 20,000 more. Each column is one run, on builds from just before 0.4.0, and counts were checked. A node's figure is the median.

| | 25 nodes | 50 | 100 |
|---|---|---|---|
| An idle node: MiB of its own, threads, descriptors | 16, 8, 81 | 16, 7, 86 | 15, 7, 68 |
| The same just after the second load | 25, 18, 98 | 26, 12, 116 | 25, 14, 97 |
| A controller: MiB, descriptors | 11, 79 | 15, 128 | 23, 225 |
| The gateway: MiB, descriptors | 15, 48 | 16, 73 | 22, 123 |
| Sockets in all | 1,290 | 2,666 | 3,854 |
| Each idle second: kB sent, the controllers' core-ms, a node's | 169, 22, 3.4 | 201, 33, 3.7 | 288, 45, 3.5 |
| The state after each load, kB | 30, 41 | 46, 68 | 76, 118 |
| A warm scan: ms, the nodes' core-ms | 11, 11 | 15, 24 | 26, 55 |
| The first load: s, the nodes' core-s | 2.9, 5.0 | 4.7, 10 | 10.4, 29 |

A node's own memory, threads and descriptors don't grow. A controller has two descriptors and 0.15 MiB for each node, and the gateway one descriptor. The state, the heartbeats and a scan grow in a straight line.
A load costs each node 0.2 to 0.3 core-seconds however few its facts are.

By these figures a thousand nodes need about 45 GB and 20,000 threads during a load. **They have not been run at this release.** [0.2.0's were](scale.md#020s-figures), on separate machines.
