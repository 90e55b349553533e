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
