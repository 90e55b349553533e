# Loads that don't mostly sleep

## The problem

On 400 one-core machines a night took 334 s, of which a node worked for about 10. Each thread rested for eleven twelfths of its time, every
byte cost a flat 20 ns, and parts took turns for up to 58 s. [pacing.md](pacing.md) says why each was added. A batch of 400,000 facts in
400 parts took 91 s, since a chunk of two rows is 6.6 kB. The aims are 110 s for at most 15% of the throughput, and 10 s.

Everything below was measured with `experiments/pacing/busy_load.py`, on four cores of a machine whose load was 130 to 230.
None of it has run on separate machines.

## One budget

A process's paced threads now draw on one token bucket, of a seventh of its cores. Before, four builds at once took four shares, a helper
that ended within 5 ms took none, and a serial step on 16 cores had a twelfth of one core. A feeder's last recoding wasn't paced at all,
and among 4,096 slices that is all of a night's.

The hard part is bytes. A tunnel's work shows on no thread's clock.

| Option | Verdict |
|---|---|
| Charge only our threads' CPU | A prototype went from 114 s to 40 on loopback. By arithmetic, tunnelled feeders would then all take 70% of their cores for 4 s together. Not kept |
| Steer by what the query threads lose | It needs a quiet baseline, which drifts as cubes are learned and facts are added. Not built |
| Divide the kernel's time by the machine's bytes | That charges the load for the queries' system calls. Not built |
| Fit a line to the kernel's time and the traffic, and charge its slope | Chosen. The queries' part is the intercept. It starts at the old price and never passes it |

Three nodes, each on one core with its loader, 375,000 facts a part, and 62 clients of the `hard` mix. `optimize` wasn't run.
The count of facts and of participants was checked after each load, and no statement failed. Turns were under half a second here, and no chunks were
shared, so this is the budget by itself.

| Seed; facts stored | Build | Load, s | Query threads' % of a core: before, during, after | Statements a second |
|---|---|---|---|---|
| 31; 9 million | 0.3.1 | 80.0 | 80, 81, 58 | 115, 118, 76 |
| | One budget | 24.5 | 86, 72, 82 | 147, 114, 105 |
| 32; 4.5 million | 0.3.1 | 73.7 | 96, 91, 93 | 323, 279, 194 |
| | One budget | 31.9 | 61, 79, 85 | 169, 192, 177 |
| 33; 4.5 million | 0.3.1 | 74.6 | 97, 89, 92 | 308, 260, 191 |
| | One budget | 25.0 | 96, 83, 87 | 318, 273, 184 |

Other work on the cores caused the figures near 60%. In the two runs with a usable start, queries lost 16% and 14% of their CPU time, and 22% and 14% of their
statements. So the aim of 15% has no margin. The rate drifts without a load too, as under 0.3.1 with seed 32, which lost 14% of it for 5% of the CPU.
`kLeastBackgroundShare` is the one figure to change. The price of a byte that the fit arrived at wasn't recorded.

A loader and its node have a budget each. They mostly work in turn, but a compaction during feeding takes a second seventh. A tunnel's time in user space is not counted.

## A tree in place of turns

Turns kept parts from swamping the three holders of the state and the dictionary.

| Option | Verdict |
|---|---|
| The writer doubles its temporary copies | They are synced to disk, and a part needs the state before it has found the writer. Not built |
| Parts pass the files to each other | Every part would have to listen. Not built |
| Each part asks one node, which asks its parent, and keeps the file in memory for 10 s | Chosen. It also covers the list of withdrawn ids, and replaces the temporary copies |

A reader's patience grows with its depth, so only the children of a silent node go round it. Files are verified at each step, and a reader ends by asking the holders.
Part 1 still sends every part the plan, which is about 80 MB for 400.

## A chunk for each builder

Splitting a chunk on arrival would decode and encode it once more. A builder could already split its input among several slices, so slices that share chunks are one such
task, and the format is unchanged. By the limits in `shared_chunks.cc`, a night on 400 nodes shares among three slices, and a first load shares nothing.

32 nodes, 32 parts of 1,000 facts, no clients, and one run each:

| | Seconds | Core-seconds: a node, a part | MB sent for each node |
|---|---|---|---|
| 0.3.1 | 5.9 | 0.28, 0.31 | 10.1 |
| The tree, and no turns | 5.1 | 0.24, 0.30 | 10.2 |
| And shared chunks | 4.0 | 0.20, 0.23 | 7.2 |

About 5 MB of each is the dictionary. Without clients, only the turns to start applied. The chunks' cost grows with the square of the nodes.

## Small parts hand their facts to part 1

With shared chunks, each further node still cost every small part a handshake and two chunks. From 32 parts on, a part that has sent nothing and is within its share of 192 MiB puts its encoded facts in its report.
1,000 facts are 130 KiB, so 400 such parts hand over about 52 MB. Part 1 then stops resting for queries: all wait for it, and paced it would take seven times as long.

96 nodes and 96 parts of 1,000 facts, with no clients, on four shared cores. One run each, in which starting the parts took half of the time:

| | From the plan until all is staged, s | Core-seconds: a part, part 1 | MB sent for each node |
|---|---|---|---|
| Each part stages | 6.3 | 0.34, 0.48 | 9.9 |
| Handed over | 3.2 | 0.25, 0.65 | 9.1 |

Most of those bytes are the dictionary, which each part still fetches. Asking part 1 for every label instead would put all that work on one core.

### Four hundred parts on one machine

400 parts of 1,000 facts went into 16 nodes, with no clients. All shared 16 cores of a machine at a load of 250 to 330. Counts were checked.

| Seed | In all, s | Part 1 has every report, has staged, has ended | Core-seconds: part 1, a part |
|---|---|---|---|
| 83 | 16.1 | 7.9, 9.1, 10.3 | 2.1, 0.28 |
| 84 | 14.5 | 8.3, 9.4, 10.6 | 1.7, 0.27 |

**The aim of 10 s is not shown.** The parts' 110 core-seconds took most of the time, and on their own machines would run at once. What is serial is part 1's two seconds, and no function had over 7% of its profile, so nothing was changed.

On four cores the same load took 83 and 93 s, and fed twice. The one that printed its reason had given up a slice's last builder as slow, presumably since the crowd of parts had starved it just before.
A verdict outlasts its cause by four good trials. Sparing a build's last builder, or one whose latest trial is good, was not built.

## Not built

| Change | Why, and what it would take |
|---|---|
| Staging each fact once, with feeders keeping their chunks | It would save about 14 s of a night, by estimate. But a machine takes its loader and its node down together. Any two lost machines would lose the chunk that one had sent the other, and the load would wait for an operator. Today only a slice's two builders together do that. Two parity chunks for each feeder would be as safe, but a stand-in must then read from every builder |
