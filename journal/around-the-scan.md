# What surrounds the scan

**Problem.** Scans were getting two to four times cheaper. Three things would then matter: large results in
PostgreSQL, the merging of hundreds of replies, and messages. A measurement of 0.2.0 had also left 30% of a
32-core machine idle under 250 clients. [query-path.md](query-path.md) has the earlier account.

## The account

A quiet machine of 32 cores, five nodes, 10 million facts, 250 clients, no cache and no learned cuboids. Each row is one
run of 4 s of `experiments/query_path/account.py`, in core-ms a statement. Network threads are in their process's column.
e960437 also has the new scans for wide questions.

| Statements | Build | A second | Nodes | Backend | Coordinator | Driver | Idle |
|---|---|---|---|---|---|---|---|
| `hard` | 0.2.0 | 716, 832 | 33.1, 30.4 | 1.72, 1.81 | 8.41, 4.79 | 0.57, 0.51 | 1% |
| | e960437 | 1,211, 1,231 | 22.8, 22.4 | 1.11, 1.15 | 1.40, 1.22 | 0.42, 0.41 | 1% |
| Its five plain classes | 0.2.0 | 1,784 | 15.5 | 0.99 | 0.64 | 0.26 | 1% |
| | e960437 | 1,881 | 14.9 | 0.90 | 0.70 | 0.24 | 1% |
| `wide_groups` | 0.2.0 | 192 | 102 | 37.1 | 5.8 | 11.9 | 1% |
| | e960437 | 308 | 73 | 11.1 | 4.9 | 11.3 | 2% |

## The idle cores were not found

Neither build leaves any. These were the guesses, and each run had 0 or 1% idle:

| Guess | Tried |
|---|---|
| 0.2.0 lets only the largest scan advance once groups fill an eighth of a node | With its default memory, and with 30 times as much: 716 and 832 a second, and 764 |
| The driver stalls while it writes answers | Keeping every answer: 727 on 0.2.0, and 1,231 now |
| Seven threads a node are too few, since some block or a queue runs dry | Twelve gave 1,197. With seven, a node had none runnable in at most 2% of samples |

The 30% was seen with another workload and client, which I didn't have. The client is the suspect that remains: even
`shellcube-drive` spends 11 ms on a large result, and all four of its threads wanted a core throughout `wide_groups`.

## Large results

In the backend's profile of `wide_groups`, PostgreSQL's sort was about two fifths, mostly finding the fields of tuples to
compare text. Making Datums, and printing them again, was most of the rest.

| Option | |
|---|---|
| Give the scan's path an order, so that the planner drops the Sort | Not built. It leaves the printing. And a cursor without `SCROLL` can go backwards only because of that Sort |
| Give the Sort its rows in order | Not built. It still forms every tuple, and compares each with the next |
| When the plan is only a limit, a sort and the scan, write the protocol's rows from the answer | Chosen. The plan doesn't change, and the executor remains for every other case |

Keys are packed into words by their ranks, and sorted by radix. An average is one 128-bit division, with the scale that
PostgreSQL would choose. By itself, at 2 million facts on a busy machine, this took the backend from 22.6 ms a statement to 7.4.
The sort is now 3% of that. Three tenths is the kernel, sending and giving fresh pages, and another three
tenths is writing labels and digits. The client's own cost is now as large as the backend's.

## Merging

A merger decoded all its replies, joined their keys, and grouped them again. At 400 nodes that is hundreds of MB for
30,000 groups. Past 128 MiB, which is about 10,000 groups, a flat gather also failed and scanned again through the tree.

`experiments/query_path/merge_replies.cc` gives these ns for each row received, with three aggregates. Each is the best of five on a
busy machine.

| Replies | Groups | All at once | Running totals | And code for each width of packing | Encoding: before | With that code |
|---|---|---|---|---|---|---|
| 160 | 100, of one key | 21.6 | 21.7 | 21.0 | 13.6 | 11.2 |
| 160 | 5,000, of one key | 22.3 | 15.2 | 12.3 | 13.7 | 8.7 |
| 160 | 30,000, of six keys | 106.5 | 40.3 | 26.3 | 31.2 | 13.7 |
| 13 | the same | 107.0 | 31.7 | 28.0 | 31.1 | 17.6 |
| 2 | the same | 52.8 | 42.3 | 40.5 | 30.8 | 18.2 |

Thirteen replies of 100 groups got slower, from 24 ns to 29, which is 5 µs a statement. Replies are still merged after the last has come.
Merging them as they arrive would hide 8 ms of a branch's latency, and save no CPU.

Since a merger no longer holds the replies decoded, each may be 16 MiB, and a gateway chooses flat or tree beforehand by the
groups that the keys could make. A sample is asked only of its holders. Those three were not measured by themselves, as
they matter only with a tree.

Sorting a reply to send its keys as differences was costed and not built. It would save about 2.5 bytes a row, or 8 ns on a
tunnelled network, and the sort would take more.

## Messages

[An earlier try](query-path.md#what-gained-nothing) let messages wait to share packets, and gained nothing on one machine.
On 16 one-core machines with 60 million facts, two gateways of two cores, and 250 clients on the plain classes, one run of 14 s each:

| | A second | p99, ms | A gateway's packets a second | Its CPU, % of a core | A node's packets a second |
|---|---|---|---|---|---|
| No waiting | 223 | 1,737 | 7,049 | 65 | 663, 697 |
| Up to 30 ms | 234 | 1,524 | 4,701 | 53 | 490, 529 |

The change in throughput is within the noise, and the first run followed a restart of the nodes. Packets fell by a third. A
gateway asked each node only about 45 times a second, and the gain grows with that rate. On 100 nodes of one busy machine there was again no gain.

A node there spent 87% of its core in its own query code, 3% on the network and its tunnel, and 2% checksumming
[pages that may have been read again](rereads.md).

## What grows with the nodes

`tree_simulation.cc` with `--parcel-ms 0.8 --seconds 3`, which is scans four times cheaper than 0.2.0's, and one seed:

| | Queries a second | Nodes busy | Requests a query |
|---|---|---|---|
| 16 nodes, flat, 140 µs a message | 1,035 | 100% | 6 |
| 400 nodes, the same | 888 | 86% | 161 |
| Through the tree | 815 | 89% | 188 |
| Flat, 50 µs a message | 965 | 85% | 163 |
| Flat, free messages | 1,013 | 86% | 163 |
| Flat, 50 µs, and the third copy 21 places along the ring | 1,076 | 98% | 215 |

So messages cost as much at 16 nodes as at 400, and what is lost is idle time. A stretch of slow neighbours can hand only two parcels to
the rest of the ring, and everyone waits for it. A far third copy cures that for a third more requests. With another seed it gave
1,048 against 1,016. It is not built.

## A plain statement

This got no cheaper to speak of. Its profile is flat, and mostly not ours to change:

| Backend, 0.9 ms | Share | Coordinator, 0.7 ms | Share |
|---|---|---|---|
| PostgreSQL's parser and analysis, of which the 380 columns are a third | 19% | The kernel: waking, sending, receiving | 49% |
| The client's connection, with TLS | 14% | `new` and `delete`, nearly all cache misses | 14% |
| Planning, with our rewriting | 10% | Merging | 8% |
| The pin, its release and the audit line | 20% | Logging the shape for cubes | 4% |
| Compiling, asking and decoding | 16% | | |

The floor without a change to PostgreSQL is its parser, planner and connection, about 0.4 ms. Two thirds of the time in `new`
is one read, of the next free block. Prefetching it (`prefetch_next_block.patch`) left the allocator at 13.5% of the coordinator, as before.
