# Slow and silent nodes in a load

**Problem.** A node at 2% of a core took a load from 4 s to 50, while `status` said healthy. On 400 machines a night with one paused node took 154 s, and for about 55 of them no node worked:
the feeders, the builders of cubes and the commit each waited out that node's silence for themselves.

## Telling slow from busy

| Signal | Verdict |
|---|---|
| A build's time against its peers' | Only known afterwards, and a node that then gets no builds is never seen to recover |
| The heartbeat's round trip alone | An idle node under a quota answers at once. Kept for links |
| A fixed piece of work on one thread | A node's own queries would slow it |
| The time until the whole process has had 10 ms of CPU | Chosen. A busy node passes at once, and hardly spins |

Each figure is compared with the median of all nodes, so that a crowded machine condemns nobody. The first version tried twice a second for as long as its last trial was slow. A thousand nodes on one busy
machine would then have spun 20 cores, and made each other slower still. It now has eight trials to spend without a verdict.

The verdict travels in the next heartbeat, and the node repeats it to whoever probes it. In the state it would need a commit each way, and a load that is under way wouldn't see it.

Six nodes on four shared cores, and 250,000 facts, with `FAULT` in `experiments/pacing/busy_load.py`. One node was stopped for 200 ms of each 204. Counts of facts and participants were checked.

| Seconds, for seeds 81, 82 and 83 | Before | After |
|---|---|---|
| No fault | | 1.0 to 1.4, in nine runs |
| Starved from 15 s before the load | 10.2, one run | 1.7, 1.6, 1.4 |
| Starved once it has planned | not run | 7.1, 5.5, 6.4 |

The last row misses "twice as slow" for so short a load: the verdict takes about four seconds, and with one builder for each slice the files are then read again. Staging everything twice
would close that, at a cost to every load of a small cluster. From 32 nodes on, and with parts, there are second builders, which race a late one without any verdict. Only slices are raced,
since fragments of cubes are too unlike for lateness to mean anything.

A node that lost 15% of its inbound packets was named after 62 s, and taken back 28 s after that ended, in one run. One heartbeat a second is few samples.

A slow node's shards get stand-ins once it lacks a new file, so a slow spell during a load copies all that the node holds. That is the price of three copies that can answer.

## A node's own word

A short load spent most of its time waiting for the verdict: three trials, a heartbeat each way, and a probe.

| Option | Verdict |
|---|---|
| A quicker verdict from the controller | A verdict brings stand-ins, so half a second's trouble would copy all that the node holds |
| A feeder gives up whichever builder is late | Two feeders may give up the two builders of one fragment |
| Stage everything twice | Every load pays, and by the constants a race starts only at twice the median and a second. Not built |
| **The node says for how long it has been starved, and each piece of work decides** | Chosen |

The heartbeat now carries the controller's limit, so a crowded machine still condemns few. A node is starved once it has woken late and then spun for twice that limit, since one pause gives only one of the two.
Work waits for such a node for a sixth of its own age, and at least 200 ms, so a long load isn't thrown away for a short spell. From 32 nodes on nothing changed.

The first version gave the node up after 0.7 s, and the load still took 9.1 s. The commit knew only the verdict, and handed the node each file that had just avoided it.

Six nodes on four cores, as above, with `FAULT_WHEN`. Other work kept the machine at a load of 150 to 260, so like runs differ twofold or more. Each figure is one run, and counts were checked.

| Seconds | 250,000 facts: before | After | A million: before | After |
|---|---|---|---|---|
| No fault | 1.7 | 2.3, 5.6, 1.9 | | 5.7, 6.4 |
| Starved once it has planned | 7.3, 11.9 | 3.4, 7.7 | 16.1 | 8.1, 7.5 |
| Starved once all is staged | 18.2 | 6.0, 4.9 | 17.5 | 8.3, 10.2 |

The last column's first figures are from before the commit was mended. So "twice as slow" held for a load of six seconds. A load of two seconds can still miss it if the fault comes during the build, since its files are read again.

## A silent node

| Wait, at 400 nodes | Was | Now |
|---|---|---|
| Each plan, for a node or a rack that is already silent | 15 s | 1.5 s after two thirds have answered. The late are listed as slow, so that they can still be read |
| A feeder or builder, for one that falls silent | 20 s, and a second try | about 5 s for the first, and 2.5 s for the rest |

These are the constants' sums, and were not measured at that size.

| Option | Verdict |
|---|---|
| Each feeder gives up sooner by itself | Hundreds make first contact at once. If two give up different builders of one slice, every part feeds again |
| Heartbeats carry the controller's list of silent nodes | It needs a leader, and a field in every status |
| Ask the node's neighbour to try too, which remembers | Chosen. All ask the same one, so all get the same answer |
