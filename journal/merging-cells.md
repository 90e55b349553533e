# Merging cuboids' cells

## The problem

On 400 idle one-core machines `optimize` built 237 of 771 cuboids in 240 s. On 50 of eight cores it filled a disk with 12 GB of staged pieces. In a night, most nodes waited 175 s for the last builders.

Every node has a piece of nearly every cell. So the pieces are hundreds of times the finished cuboids, and they were all kept until the last node had scanned. Then one core merged each fragment's, with 200 ns for a cell, while the rest were idle. Each district's result was synced on three nodes, only to be fetched once.

## The roofline

Three one-thread nodes had 3.75 million facts each, and the chooser was told that there were 400. So each scanned for the same 958 cuboids as at full size, and sent and received as many cells.

| For a node | Core-s |
|---|---|
| 958 passes over its facts, at about 7 ns | 25 |
| The rest as it was: finishing, packing and merging cells, and page faults | 44 |
| 830 MB of pieces each way, at a tunnel's 15 to 30 ns a byte | 25 to 50 |

So the work alone was up to two minutes, with no waiting at all. Both the bytes and the waiting had to go.

## Options

| Option | Verdict |
|---|---|
| Smaller rounds, so that the pieces fit | It trusts estimates, a night can't be divided so, and each round waits for its slowest node. Not built |
| Shuffle the facts by date, so that each node has its own cells | That costs as much as the first load, which took 175 s, and people can't be counted so. Not built |
| Keep cells on the node of their facts | A simulation had already saved less than half as much on day one |
| Roll cuboids up from finer ones | The chooser drops those that a finer one serves nearly as well. Not counted |
| Merge through the statements' tree | Cuboids of people are no statements, and the scans would go through the cache. Not built |
| Send to the fragment's builder, with no districts | Every node then meets every other in each round. I reckoned that dearer than the districts' second hop |
| Fold arrivals into an unpacked table | A merger's cuboids would take about 1 GB, where packed they take 60 MB. Not built |
| **Sorted lists, merged as soon as a cuboid's have all come** | Chosen |

- A cell's keys are one code, of its rank in each dimension. Codes ascend, so they are sent as steps. Counts and sums are skewed, so they have Golomb codes, and a NULL takes a bit.
- Sorted lists merge a range at a time, in the processor's cache. Stored files go through the same merge, and the old one is deleted. A cuboid whose ranks need over 63 bits is given up.
- All feeders take the cuboids in one order, so a cuboid's lists arrive together. A result is merged again only with as many new bytes. So a merger holds about twice its cells at most, however many feed it.
- A district's results go on in memory. Its mergers get fragments by their size, where they took turns.

**The price:** a failed feeder's cells can't be taken out of a merge, so the round begins again. In a large cluster it did anyway, since every node is also a merger.

## Figures

Each is one run, on a machine at a load of 90 to 180. So there are no times, and CPU time is good to about a tenth. The changes went in together. Bytes include the copies of the finished files.

| A node, before; after | Core-s | MB | Packets | Most spilled, MB |
|---|---|---|---|---|
| Those three: `optimize` | 69; 63 | 1,535; 1,166 | | |
| Of that, pieces, by subtraction | | 830; 460 | | |
| Those three: a night's catching up | 12.3; 12.4 | 388; 326 | | |
| 6 nodes of 500,000 facts, with their own choice: `optimize` | 2.8; 2.9 | 59; 48 | 4,400; 4,700 | 0; 0 |
| The same: catching up | 1.0; 1.1 | 12; 11 | 2,200; 2,300 | |
| 24 such nodes: catching up | 1.4; 1.4 | 19; 12 | 2,500; 2,400 | |
| 12 such nodes, with the choice for 400: `optimize` | 29; 21 | 685; 387 | 29,800; 18,600 | 391; 0 |

The last four rows are from `experiments/cubes/build_costs.py`, which also compared about 200 answers with scans'. In the last, the new build had the larger budget below, and made 1,212 cuboids where the old made 866, in as many bytes.
With three districts of four it took 21.5 core-s and 487 MB, and spilled 24.

**My wrong guess was that CPU time would halve.** The merge is far cheaper, but sorting and coding take most of that back. Where few nodes share a cell nothing is gained.
At 400 I expect about 50 core-s and 560 MB each way for a node, which is 100 to 150 s. A night's cuboids should take about 14 core-s, which is four minutes at 6% of a core. **Both are extrapolations.**

## Twenty nodes of eight cores

One run on separate machines had 600 million facts, and the lists. No disk filled, and a round's last merges took 6 s. Two things went badly.

- One round of `optimize` took 140 s, since one node's scan ran on one thread while the rest were idle. **The cause is unknown.** A straggler is now logged.
- Beside 250 clients the count of people got 3% of the cores, and the night was stopped unfinished after 14 minutes. So my four minutes were wrong. It seemed to have begun again, probably because one passing verdict of slowness ended a try.

So a round now bears with slow nodes, a load waits for its cuboids for five minutes at most, and feeds start only as many threads as the budget drives.
The budget for people fell from 5 s a thread to 3, which by the estimates costs 0.3 points of the scanning. **None of that has run on separate machines,** and the table below is from before it.
A count of only the night's entries is still the real remedy.

## The choice

`experiments/cubes/choose.cc` chose from 45,000 statements of `hard`, and scored on 7,900 others. These are its estimates.

| Facts | | Cuboids | GB | Wholly from cells, % | Scanning saved, % |
|---|---|---|---|---|---|
| 1.5 billion | 8 µs a fact | 743 | 0.8 | 22.4 | 22.1 |
| | **16 µs** | 1,059 | 2.0 | 23.9 | 23.4 |
| | In the background, when each cuboid had to have paid for itself | 362 | 0.1 | 17.4 | 18.6 |
| | **In the background, when they must pay together** | 1,059 | 2.0 | 23.9 | 23.4 |
| 56 billion, on 400 nodes of 16 cores | 16 µs | 1,128 | 5.7 | 23.5 | 23.5 |
| | 48 µs | 2,290 | 21 | 25.0 | 25.4 |
| | 16 µs, and a core may merge 120 million cells and not 30 | 1,032 | 15 | 25.5 | 24.5 |
| | **That, and a budget that has grown to 32 µs** | 1,895 | 33 | 26.3 | 25.3 |
| | 48 µs, 16 million cells, and three times the budget for people | 2,360 | 73 | 29.0 | 27.1 |

So 25% of the statements is met at the year's end, and **35% of the scanning is out of any budget's reach.** Popular forms were tried again with 48 µs and a log of 15,600, and added 0.1.
The controller now builds more, so its rounds wait for a load that is under way. One that committed meanwhile would waste what the load had built for the cuboids.

## Removals still rewrite every cuboid

That is now 33 GB at the year's end, where it was 6. Negative deltas weren't built. They need all of these:

- Answers must drop groups that net to no facts, and scan for a level's minimum or an expression that can fail.
- A compaction without the oldest file must keep a cell with no facts, whose sums may not be 0.
- Such cells name the withdrawn people's members. So the purge must merge them, and no round that began earlier may bring the old files back.
