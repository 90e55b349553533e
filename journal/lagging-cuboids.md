# Cuboids that lag

On 400 machines the cubes' deltas took about 40 s of a night's 154, all before its acknowledgement. A removal lost whichever round of new cuboids was running,
so steady removals starved a build. And [counts of people](people-in-cells.md) can't be kept up inside a load at all.

## What a cuboid has

| Option | Verdict |
|---|---|
| Each cuboid, or each fragment, says which batches it has | every build and removal would need a filter for each |
| Name the runs that it lacks | compaction replaces them |
| **One lag for each kind: the first batch that it lacks, and the facts that it has** | chosen. To a build the lacked batches are just more marks. New cuboids are built to the same batch, so nothing is pending any more |

An absent lag means that nothing is lacking, which is true of all that earlier releases stored. Groups are still built in the load, from facts that it has decoded anyway.

A query adds a scan with a test of the batch column. It never scans twice, so a lagging cuboid helps with no edges, and with no statement that counts people.
A release is the same with the other sign: the present's cells, less a scan of the later batches.

## Removals during a round

| Option | Verdict |
|---|---|
| Lose the round, and halve the next | as before. It never ends under steady removals |
| Have the removal subtract from cuboids that are being built | withdrawn people's cells would be in a committed file, for good if the builder died |
| Note the removed rows in the state for the round | the same, for their ids |
| Compare the two versions' slices | a retraction touches all of them, so the round is done twice more under a lock |
| **Subtract the newer marks as the round commits** | chosen. It costs what that removal did |

That needs the marked rows, so the controller holds back a purge while a round that began earlier is open. A lock would have done it too, but withdrawals would
queue behind the waiting purge. It asks again once it has its own lock, since it may have queued behind a removal. If a command's own purge overtakes a round, the facts don't add up, and the round is lost as before.

## Figures

Ten million facts on four one-thread nodes, 1,097 cuboids of totals, and a night of a million. Each is one run on a busy machine.

| | |
|---|---|
| The load, to its acknowledgement | 2.7 s and 5.1 core-s |
| Totals catch up in | 3.9 s more |
| 329 dashboards that cells answer, as a share of their scans' CPU time | 0.05, and 0.24 while the cuboids lag by 8% |

The work is moved and not saved, unless several batches share a round. While cuboids lag, each of their statements asks every node. Neither that nor the time to catch up was measured at full size.

On 400 machines the nodes were 55 to 85% idle during `optimize`, as each round waited for its largest merges. Rounds now grow fourfold, to 4 µs a fact, since none is lost. Its effect there is unmeasured.
