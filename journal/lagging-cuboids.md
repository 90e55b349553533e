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

A query adds a scan with a test of the batch column. It never scans twice. So a range's edges share that scan, and a lagging cuboid doesn't help a statement that scans for its people.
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

## The minutes after a night

On [100 machines](tail-at-400.md#a-hundred-machines), throughput halved for 150 s after a night's commit. Three pinned one-thread nodes with 3.75 million facts each, 60 clients of `hard` and a night of a tenth did the same, for 155 s.
Builds kept to their seventh throughout. The losses multiplied:

- Cuboids of people didn't answer, lagging totals helped with no range of days, and the rest each needed a scan.
- Catching up took its seventh: 56 s for totals, and then 97 s for people, who shared it with the compaction of the totals' fragments.
- The table was a tenth larger, in twice the runs.
- The profile also showed builds evicting from the cache. Its cost wasn't measured, and it is not mended.

| Option | Verdict |
|---|---|
| Correct lagging counts of people with a scan | The night's participants have 94% of the facts, so it would save nothing |
| Both kinds gain the batch before its commit | No loss then adds to another, but the acknowledgement waits for all of it. It is `SHELLCUBE_CUBOIDS_FIRST=all`, and wasn't timed |
| **Only people do, on a busy cluster. Totals lag, help with ranges, and catch up at half the share** | Chosen. By the shares of the scanning that lagging totals still lose, it costs about a fifth of the throughput, where the aim is 15% |

The load waits for no round of cuboids. Whichever commits second finds that the cuboids have moved on, and drops its own cells.

| One run each, with the answers unchecked | Before | After |
|---|---|---|
| Statements for each second of a node's CPU: the load's last 50 s; the next 80 | 176; 102 | 106; 106 |
| The load, to its acknowledgement | 66 s | 184 s |
| Cuboids lag for | 155 s | 92 s |
| Cuboids of totals, and of people | 1,089; 450 | 784; 435 |

Other work kept the machine at a load of about 200 in the first run, and of 200 to 360 in the second, where a statement took twice the CPU time even before the night. So only the steps within each run can be compared.
The fall at the commit is gone. The changes went in together, and none was timed alone. That includes the count's own: one pass over a cuboid's digits, and one order of rows for both years and days.

People took about 115 s of that load, with a budget of 8 s a thread. The budget is now 5, which wasn't timed. By [the chooser's estimates](likely-forms.md) that saves as much at 1.5 billion facts. The year's end's budget saves 0.6 to 0.8 points less.

**That choice was reversed.** On [64 machines](tail-at-400.md#sixty-four-machines) it tripled the time to the acknowledgement, and the fall at the commit remained. Both kinds now catch up after the commit, and the variable is gone.

### A year of nights

Counting people again made a night's work grow with the table. Their budget is now for each thread, so a growing table keeps fewer of those cuboids. These are the budgets for a night of 150 million facts, and not measurements.

| | First night, 400 cores | Night 365, 6,400 cores |
|---|---|---|
| Totals, core-s, at about 15 µs for each new fact | 2,200 | 2,200 |
| People, core-s | 2,000 | 32,000 |
| People, µs for each fact of the table | 1.3 | 0.57 |

On the three nodes, 1,089 cuboids of totals took 5 to 7 s to catch up with no queries, which is 13 to 19 µs for each new fact. [The earlier estimates of bytes](people-in-cells.md#a-year-of-nights) were not made again for the year. The first night's are now 3.1 GB.
