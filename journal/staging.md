# Getting rows to their builders exactly once

Hundreds of feeders send rows to hundreds of builders, and any of them may die, pause or be run again.
A row that is lost or repeated here would commit, checksummed and replicated, and never be noticed.

**Count at the end; don't be careful on the way.** Each attempt at feeding draws a random id, and ends
with a receipt of its rows for each slice. The build names the receipts that count. A builder ignores
other feeds, drops repeated sequence numbers, and so can have only fewer rows than the receipts say,
never more. One comparison of totals then proves it complete. Nothing staged has to be synced, a rerun
needn't cancel its earlier attempt, and a restarted builder needs no recovery. Cube pieces are one more
feed, so they got the same guarantee with no more code.

**A builder that stops.** Its chunks go with it. The options were reasoned about, and only the third
was built:

1. Start the load again. With one loader that costs one more reading of its files. With 400 parts,
   every machine must start again, and a second pause makes it a third time.
2. Have feeders keep what they sent, and send a slice's chunks again to a new builder. That needs disk
   on every feeder, and a second round of coordination with all of them.
3. Stage everything on two builders. A staged row is about 150 bytes (300 MB on each of five nodes
   for 10 million rows), and the network threads were 7% of the nodes' CPU.

Loads with several parts, or on 32 nodes or more, use the third. Small ones use the first, since there
the second copy would be paid for on every load and seldom used.

**Slow or stopped?** A build may rightly take minutes, so no timeout suits it. Each open request's
node is probed instead, and answers from memory on a network thread.

**Incarnations.** The design had the commit compare each holder's incarnation in the catalog. That
would make nodes clients of etcd, and still miss a disk that was lost but not yet reported. Asking the
holders just before the commit catches that, and mends it on the spot. A loss after the question is
the same as a loss just after the commit: the incarnation changes, and the controller repairs it.

**Chunks by slice or by node.** A chunk lists the members that it uses, so tiny chunks are mostly
overhead. Chunks by node would be larger, but the builder would have to split them again and could not
read one slice at a time. So chunks are by slice, and a feeder gathers rows until each slice gets 128.
With 100 nodes and 1,024 slices on one busy machine, 2 million rows took the loader 14 CPU seconds,
against 10 with five nodes. The nodes took 56 against 11, mostly for the cubes' fixed cost on each run
of 2,000 rows.

## Four hundred parts, read before they ran

With 4,096 slices a feeder's 262,144 gathered rows make chunks of 64. I expected those to be the first
thing to break, and they were only slow. One thread, 250,000 rows, on a machine at a load of 25 to 65:

| Rows in a chunk | Format | Bytes a row | Encoding, µs a row | Decoding |
|---|---|---|---|---|
| 3,900 | every row's member packed | 171 | 0.6 to 1.0 | 0.6 to 0.7 |
| 3,900 | a bit for the commonest member, the rest packed | 122 | 0.4 to 0.6 | 0.3 to 0.5 |
| 61 | every row's member packed | 208 | 3.5 to 4.8 | 1.9 to 3.1 |
| 61 | a bit for the commonest member | 211 | 1.9 | 1.3 |

At 3.75 million rows a machine, that is 12 s of its core. Two designs would make the cost independent of
the slices: chunks by node, split again on arrival, and paths numbered by the writer as labels are. Neither
was built, since they could save only those seconds.

What grows with the cluster is whatever one core does for all the others:

- **Labels.** A part asked the writer once for each column of each piece that had a new label: 1,334
  times for 3.75 million rows, so half a million requests from 400 parts. Now a piece holds its new
  labels as negative numbers, asks once for all its columns (in requests of up to 256 KiB), and patches
  its paths. The writer still looks up each part's 370,000 labels.
- **Cube pieces.** Every node sends a piece of nearly every cell, 15 MB in all, and the layout had nine
  fragments at any size. With 100 nodes on one busy machine, the busiest node used 8 s of CPU against a
  mean of 1.8. A table now gets a fragment for each 25 million rows, up to 32. A tree of merges would
  be the next step.
- **Refusals.** An overloaded builder receives a whole batch in order to refuse it, on a thread that
  outranks the one that stages. Feeders asked again every 20 ms, and now back off. This one was found by
  reading, and never seen.

On separate one-core virtual machines, 60 million rows in 16 parts then took 68 s (83 before), and 240
million in 64 parts 124 s, each in one run. Staging was 40 and 85 s of that, in which part 1 used 9 and 19 s
of CPU. The rest went to the machines' network tunnels, which used four times the node's CPU. So there it is
bytes that count, and the second staged copy doubles them. It stays, since without it one paused node
makes every machine feed again.

## A part with bad links

On 400 machines, two had broken links to a few nodes. Each time that one of their parts failed twice, the writer made
a new plan and all 400 fed again, for ever, although the plan came out the same. The writer now probes the nodes
first, and keeps its plan and the others' receipts unless one of them has become unfit. Routing that part's rows
through another node was not built: the operator is told which machine to mend.

## Two funnels, found on 400 machines

**Cube pieces.** With 1,000 nodes and 100 million rows, a dozen neighbours each received gigabytes of pieces, stopped
answering probes, and failed every attempt. More fragments would only have moved that limit. Now each district of 32
nodes merges its own pieces, and the fragment's builder merges the districts' files as it would in a compaction. A
district could have staged its result instead of storing three copies, but that needs a new request. This way the nodes
are unchanged, so it works during an upgrade too.

**The dictionary.** For the first 25 s of a load in 400 parts, three neighbours were fully busy moving bytes, and every
query waited for them. That looked like feeders choosing the same builders, but feeders already start at random. Every
part does begin by fetching the dictionary, several megabytes, from its three homes, which are neighbours. That cause was
found by reading. The writer now copies it to enough scattered nodes that each sends about 64 MB. Starting the parts
one after another would have needed no copies, but a minute more. Beside queries they now
[take turns](pacing.md#four-hundred-parts) as well.

Both were checked for right answers with 66 nodes on one machine, where neither funnel can be timed.

## A disk that answers, slowly

The history checker stalled loads for 90 s with one node's syncs taking 2 s, beside another whose syncs failed. Its faults
depend on timing, and earlier runs had not made that pair last through a load. The slow node answered every probe, so each of its
files was waited for, at 4 s each.

A late copy now races a substitute. It is judged against the file's other copies, since when all are slow more copies only add to the load.
That alone changed nothing: a load of 600 rows had still not ended after 100 s. The commit copies new files to the nodes that have
the rest of their shards, so it handed the slow node the very files that had just avoided it, one at a time.
It now gives up on such a node unless a shard would have no other. Those loads took 5 to 10 s, and 13 to 18 with two slow nodes,
against 0.3 s with none. Each process learns anew which nodes are slow, which is most of that.

## Labels on a first load

Each of 400 parts asked part 1 for nearly all its labels: 2 GB, and 140 million look-ups on one core. But parts share most of them. Of
the 350,339 labels in part 2 of 1.5 billion generated facts, only 28,448 are not in part 1. So part 1 first reads up to 4 million of its
rows for their labels alone, and the others fetch those from scattered nodes, as they fetch a stored dictionary. That leaves a twelfth of the
requests, for a few seconds at the start.

Relaying through other parts would have needed a port on every machine. Publishing the dictionary whenever it had grown would have come too late, since
all the parts ask for their first pieces' labels together. Neither was built.

## When a node fails, in 0.5.0

A request may take as long as its work needs. Meanwhile the node is probed, and it is
given up after 3 s of silence, or up to 20 s in a large cluster.

| The node is | Then |
|---|---|
| Down or slow when the plan is made | It builds nothing, and a *substitute* takes its copies. Repair sends them home later |
| Cut off from other nodes, or has only full disks | It builds nothing. The writer passes it its files before the commit, if it has room |
| A holder that fails or lags | A substitute takes its copies |
| A slice's builder that fails, turns slow or fills its disks | With `--part`, or among 32 nodes or more, a reserve takes over. Otherwise the loader reads its files again, with reserves |
| The slice's first reserve too | If it is only slow, the load waits for it. If it fails, the second takes over, unless some part had no room to keep the slice's rows. Every part then reads its files again. Nothing is loaded twice |
| A cube fragment's builder that fails | A second builder takes over. If both fail, or for learned cuboids, the runs are scanned again |
| Building a compaction or a split when it fails | Another home takes over |

A slice's two *reserve* builders are normally sent nothing, until the writer *recalls* that slice from the feeders. Two kinds of chunk go to the first reserve at once:

- those beyond a 32nd of the feeder's memory, which it doesn't keep;
- those whose builder is on the feeder's own machine, since the two would be lost together.

If a recall needs a part that has died, the writer names it and waits. Once it is run again, all the parts feed again.
