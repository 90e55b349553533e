# A cache for each slice, or three

At the year's end a node stores 1.9 GB and may cache 1.3 GB. Any of a parcel's three holders was asked for it, so each cached all three copies, in 51 bytes a fact.
Misses took a fifth of the nodes' CPU, and [`hard` cost 1.13 times what it had in 0.3.1](one-scan.md#on-a-quiet-machine).

All timings here are of a virtual Zen 5, held to AVX2, at a load of 60 to 270 on 32 cores. **Equal runs of whole nodes differed by up to a third,** and replays in turns by up to 5%.
Whole nodes are the benchmark's three, after 1,200 or more other statements. Their answers had the digests of the build before.

## Which holder is asked

| Design | Verdict |
|---|---|
| Always the first | A machine that is 30% slower then sets the pace for all |
| The same three nodes hold the same three parcels | Few requests need one node to scan them all, and it then caches them all |
| Choose the holders by the statement's rarest column | Not built. A statement names several rare columns, and only one of them would be cached once |
| A slow node always sheds the same few slices | Not built. Parcels would have to be cut, which makes more requests. A stand-in's cache already keeps the most used columns of what it is often asked for |
| **Other holders have a price, which the nodes report** | Chosen. It is one factor in the price of a queue, and replaces the rule for nodes whose files outgrow their memory |

| Whole nodes' CPU, ms a statement | Any holder | The first |
|---|---|---|
| Year end, 250 clients; 64 | 109; 96 | 87; 79 |
| Of that, unpacking and verifying | 15% | 4% |
| Day one, one pair | 35 | 30 |

**Most of that gain is spent on requests at 400 nodes.** A simulator ran the real choice on recorded statements, with a node paused and speeds of sigma 8%. Its costs of a request and a packet were fitted to 0.3.1 on 400 machines.
Its caches are a guess, which `experiments/query_path/tree_simulation.cc` has too: a parcel that isn't cached takes 1.75 times as long at the year's end and 1.45 on day one, and a third of the cache saves two thirds of that.

| Two seeds | Price | Parcels on stand-ins | Requests | A second | p99, s |
|---|---|---|---|---|---|
| Day one | **1** | 259, 259 | 186, 187 | 275, 286 | 1.5, 1.4 |
| | 2 | 78, 152 | 325, 256 | 267, 276 | 1.6, 1.5 |
| | 3 | 50, 70 | 355, 333 | 252, 272 | 2.3, 2.0 |
| Year end | 1 | 257, 256 | 186, 186 | 119, 121 | 3.4, 3.0 |
| | **2** | 94, 107 | 315, 300 | 125, 128 | 3.3, 2.9 |
| | 3 | 64, 70 | 342, 338 | 126, 128 | 3.3, 3.2 |
| | 4, one seed | 69 | 337 | 122 | 3.8 |

So a node reports 2 only once it stores more than its cache may hold, although three nodes would gain on day one too. At that price a paused node's work still passes along the ring, and no core is idle.

## Misses

These are replays of six slices of 800,000 facts, as CPU over that of the earlier build with 400 bytes of cache a fact.

| Bytes of cache a fact | 400 | 153 | 51 | 10 | 0 |
|---|---|---|---|---|---|
| Filters unpack their blocks | 1 | 0.95 | 1.07 | 1.40 | 1.78 |
| Filters match the planes | 0.98 | 0.94 | 1.03 | 1.34 | 1.69 |

Scans that choose under 1% gained most, up to a fifth. More than 153 bytes gain nothing, so the cache's share of a node's memory stayed as it was, until it was [made smaller](cache-memory.md).

## Huge pages

Joining the heap into huge pages copies each page once more, and has a twentieth of a core. Two minutes after a start it had reached 23 to 50% of the heap, and was taking 4% of the node's CPU.
A cache that is growing now takes huge pages at once, and 89% of the heap had them by then. The advice ends when the growth does, since the kernel would otherwise bring back what is freed.

## Eight runs

Slices of 650,000 facts of the year's end were cut into eight equal runs by date. They took 1.11 times as long as one run in turns, and 1.01 side by side with the statements repeated.
The [earlier 1.35](one-store.md#what-is-left) was of runs of 22,000 rows. Compaction leaves such a slice three runs, each over four times the size of the rest, so its policy stayed.
