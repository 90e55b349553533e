# A night moves less

On 400 one-core virtual machines a night took up to two fifths of the queries' CPU. A node received about 180 MB to store 82, over tunnels that cost 20 to 40 ns a byte at each end.
The kernel and the host also took ten points more while no bytes moved. And two silent neighbours had once made all 400 parts feed again.

Nothing here ran on separate machines. `experiments/night/costs.cc` takes one machine's share of that night (375,000 rows of 1.5 billion facts) through the real code, cut as 400 nodes would cut it.
`experiments/night/traffic.py` counts packets and bytes on 16 local nodes. The machine's load was 60 to 150, so only bytes and CPU time mean anything.

## Where the bytes went

| MB that a machine receives | 0.4.1 | Staged once | Narrower measures | Common paths | Own node relays | Floor |
|---|---|---|---|---|---|---|
| Staged facts | 2 × 51.5 | 51.5 | 48 | 32.4 | 32.4 | 28 |
| Two copies of others' runs | 60.6 | 60.6 | 60.6 | 60.6 | 60.6 | 56 |
| Pieces of cubes | 2 × 6.1 | 12.2 | 12.2 | 12.2 | 12.2 | 6 |
| The dictionary, and the common paths | 2 × 5 | 10 | 10 | 12 | 6.3 | 0 |
| In all | **186** | 134 | 131 | 117 | **112** | 90 |

These are sums of the tool's bytes a row, and the first agrees with the 180 that was seen. States are left out, and so are the districts' files, about 1 MB.
The floor takes each dimension's members at their entropy, 54 bytes a row, and 21 for the entity and the measures.

On 16 local nodes, with 100,000 rows for each and one run of each build, parts sent a node 27.9 MB before and 9.3 after. Nodes sent each other 22.3 and 23.5.
The CPU time of a node went from 0.89 to 0.85 s, and that of a part from 0.68 to 0.67. So **a night's own CPU time is about what it was:** only the cost of its bytes fell.

## Staging once

[Staging on two builders](staging.md) was chosen because the other way "needs disk on every feeder". But a night's share is 32 MB, which a feeder can keep in memory.

| Option | Bytes | Why not |
|---|---|---|
| Keep chunks in memory, and recall a slice for its reserve (chosen) | once | |
| Read the files again for the lost slices | once | 1 s of CPU on every machine for one node's loss. Rows with no entity go to random slices, so a second reading gives other chunks |
| Keep them in a temporary file | once, at any size | It may fill a disk that isn't ours. What doesn't fit in memory goes to two builders, as before |
| Parity over several builders' chunks | 1.25 times | A loss then reads eight builders' chunks |
| Stage on all three homes, which each build | three times, and no copies: 97 MB against 93 | 1.7 s more CPU on every node, and a slow home can't shed its work |

Reserves now cost nothing, so a slice has two, and any two nodes may be lost with no part reading again. Cubes then became the weak point: the tests that killed two neighbours failed,
since a fragment's pieces had only those two builders. The cubes are now built from the new runs in that case.

**What it costs.** A part is now needed until the runs are built, if a builder fails. A machine's loss takes a node and a part together, so chunks for a part's own machine still go to a reserve, which is a 400th of them.
But if two machines are lost between staging and building, their parts must be run again, where 0.4.1 usually went on. It always had to wait for parts that were lost earlier.

## Small chunks

A chunk listed its own members. At 275 rows, as among 400 nodes, those lists were a third of it, and among 1,000 they would be more.

| Rows in a chunk | 92 | 275 | 937 | 3,900 |
|---|---|---|---|---|
| 0.4.1, bytes a row | 168 | 137 | 123 | 116 |
| Measures without their NULLs, and doubles as decimals | 159 | 128 | 114 | 106 |
| And members by rank among common paths | 90 | 87 | 85 | 85 |
| µs a row to cut and decode: 0.4.1 | 4.9; 7.6 | 2.9; 4.3 | 1.9; 3.3 | 1.5; 2.7 |
| The same, now | 3.7; 5.4 | 2.6; 4.0 | 2.2; 3.9 | 2.2; 3.9 |

The times are of two sittings, the second on a busier machine. So ranks cost more CPU than lists in large chunks, which a table of few slices has, and it doesn't use them.
With `--by-participant`, as here, a chunk repeats each participant's members. Without it, chunks of 275 rows took 158 bytes a row in 0.4.1.

Sorting a run's paths as packed words, with Highway's sort, took building runs from 1.64 to 1.39 µs a row in one sitting, which is near the noise.

| Tried, in bytes a row | Result |
|---|---|
| zstd on chunks | 137 → 127, for 0.8 µs |
| zstd on the runs' copies | 81 → 76, for 0.35 µs. That is about even on tunnels, and a loss on a real network |
| Chunks by node, split on arrival | 137 → 123. A builder would decode its whole share at once, and one reserve would get all of it |
| Sorted lists that share their coarse labels | about 105 with the narrower measures, and 147 among 1,000 nodes. Estimated |
| Ranks in exponential Golomb codes (chosen); Huffman; arithmetic coding | 62.5; 59.6; 53.9 for the dimensions. Computed from the counts. The first needs no table of codes |
| A sample of 65,000, 130,000 or 260,000 rows | paths that it lacks take 8, 5 or 3 |

My first figure for a run was 113 bytes a row, which put the aim out of reach. The sample had rows of unrelated participants, so no dimension was stored by entity as it is in a slice.

## The ten points

What a night sends, for N nodes with a part each:

| For each machine | Connections | Requests |
|---|---|---|
| Its part stages | N out and N in, a handshake each | one each, for a night |
| Its node copies runs, and sends pieces | a few, and up to 63 in its district | two for each run; one for each merger |
| Its part waits | one to the writer, and one to its own node | one every 3 s; five a second |
| The writer alone | N | about 5 N, and a probe of each busy node every 5 to 7 s |

Only the first line grows with N on every machine. **Those connections stayed open until the commit,** and the kernel probes an idle one every 20 s. So each of 400 machines kept exchanging packets with all 399 others,
long after their one message, and the virtual network lets a tunnel lapse only after 30 s of silence. Parts now hang up after 2 to 4 s. At 0.1 ms a packet, the probes alone come to under 2 points, and the upkeep of tunnels is unknown. That this was the ten points is a guess, which needs over 256 machines to test.

On one machine, the kernel was 15% of a loader's CPU and 18% of a builder's, and page faults were 7% and 6%. No system call stood out, and a part that waits used 0.5% of a core. But a fresh page is far dearer on those machines.
A part touches 160 MB of them, and that is unchanged.

## Not done

- Pieces of cubes could go to one builder, now that they can be made again from the runs. That saves 6 MB, and costs every node about a second when one builder is lost.
- Every part fetches the whole dictionary, uncompressed.
- A part frees its reader's memory just before it cuts its chunks, and so touches fresh pages for those.
