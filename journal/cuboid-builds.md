# Building cuboids without harm

On 400 machines, `optimize` ran for 240 s, took two nodes with a limit of 1,991 MiB to 3.8 GB, and left no cuboid. It held the table's
lock throughout. The controller began another build 11 s after a rack was lost.

## The cause

That run's data was not available, so `experiments/cubes/memory.py` makes two cases, on one-thread nodes with the same limit. Each ran once.

| Case | The cuboid | 0.3.1: peak MiB, core-s | Now |
|---|---|---|---|
| `foreseen`: 32 nodes, 64 million facts, independent dimensions | 759,375 cells, 4.2 MB | 2,603, 76 | 389, 63 |
| `misjudged`: 8 nodes, 30 million facts, sparse dimensions that are filled in together | 7.7 million cells, 46 MB | 2,134, 40 | 362, 21, and it is given up |

The guesses were that a merge fetched all its inputs at once, and that estimates were wrong. Neither is needed: `foreseen` fetches no
file, and its dimensions are as the estimates assume. A debugger, attached as the node passed its limit, found it in `MergeCells`, unpacking keys.
A step reserved six times its packed input. But a key of a few bits unpacks to nine bytes, a cuboid may have 15 keys, and every node sends nearly every cell.

`misjudged` passed the limit while it packed the merged table. It needs no bad sample. The estimates take dimensions to be independent, which was
thought only to overrate cells. Columns that are NULL together are underrated, here about seven times.

[Groups had the same trust in estimates](bugs/groups-multiplied-by-a-batch.md), and there a load was enough.

## The merge

| Option | Verdict |
|---|---|
| Fold inputs into one unpacked table | reckoned at 2.4 GB for the 4 million cells that may be chosen. It would cut the largest cuboid to a fifth, and [those matter most](learned-cuboids.md#what-limits-the-gain) |
| Sort every piece, and merge the streams | not built. Each node would sort each cell that it sends, and earlier files are only roughly sorted |
| **Keep inputs packed, and unpack one range of keys at a time** | chosen. Ranges come from a sample of the keys, so inputs may be in any order. It costs four bytes a cell, and unpacks keys twice |

The output is written in parts, which is the new format. Inputs are fetched a step at a time, and scans now pass the gate, for one cuboid at a time.

A mini-cube that is given up leaves a mark that every later merge keeps. Leaving it out would not do: a missing batch and a missing retraction of
the same size add up to the right number of facts, and to wrong cells.

## No waiting

[Cuboids that lag](lagging-cuboids.md) have since replaced this design.

| Option | Verdict |
|---|---|
| Hold the lock for each round | a round is about a minute beside queries, and grows with the table |
| Build from a pinned version, scan the batches that came since, and repeat | never ends under steady loads, unless the last scan holds the lock |
| **Declare the cuboids, and then build from that version** | chosen. Loads keep them up from the declaration on, so nothing is left to catch up |

A removal during a round loses the round. Subtracting instead would put withdrawn people's cells in a committed file until the round
ended. So unending removals can starve a build, and rounds halve to fit between them. With that check disabled, the seeded test in `test_cuboid_builds.py` fails.

## What it costs

Six million facts on three one-thread nodes, a log of 10,000 statements of `hard`, and about 880 cuboids in 114 MB. Each run began from one copy
of a cluster that 0.3.1 wrote. Versions took turns on a busy machine.

| | 0.3.1 | Now |
|---|---|---|
| Core-s, with each round adding to every fragment | 60, 59, 55 | 70, 77, 75 |
| Core-s, with each round keeping to its share of them | 65, 66, 64 | 67, 71, 96 |
| Seconds until the first cuboids serve | 31, 28, 27 | 3, 3, 4 |
| Until all do | the same | 32, 35, 76 |
| Peak MiB | 610 to 635 | 456 to 473 |
| Core-s of the next night's load | 12.9, 12.1, 11.3 | 10.7, 12.4, 12.4 |

The run of 96 core-seconds was slow in every round, and was not looked into. Each round copies and hashes the node's runs again. That is
small while they fit in memory, and will not be after a year. A round should then read only its columns, as a query does.

## Not settled

- **`create` took over a minute with a rack down, and the cause is unknown.** It takes no table's lock, so it did not queue behind the build.
  On 0.3.1, with 4 of 40 nodes paused, queries running and `optimize` started, five of them ended in 8 to 33 s on four overloaded cores. One suspect is that a
  commit which loses a race starts again with no priority, while repair commits every few seconds. Another is that the build had left the state's holders short of memory.
- None of this has run at 1.5 billion facts. Districts were run only in unit tests.
