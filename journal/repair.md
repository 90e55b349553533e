# Repair from many to many, and racks that restart

**Problem.** On 400 machines, three copies were back 114 s after two neighbours were destroyed. That is 15 s of waiting and two streams of 367 MB
in turn. A rack of 40 nodes that lost power was copied at once, 45 GB of it, and p99 was 4.7 s in that minute. Forty is exactly a tenth, so the wait
for a mass restart didn't apply.

All times here are from local processes on four cores that also ran tests. Old and new ran in turns. "Old" is the commit before each change, whose
planner, mover and throttle were those of 0.3.1. Nothing here has run on separate machines.

## A stand-in for each slice

Copies that share a node with a rescue wait for it. A parcel's one stand-in was a rescuer until it had the whole parcel, so no third copy began before that.
With its own stand-in, a slice is passed on in the round after it arrives.

| Option | Verdict |
|---|---|
| One stand-in for each parcel | The two streams run in turn |
| One for each slice, always | Forty lost nodes would turn about 120 parcels into 1,200, though nearly every node receives already. Not built |
| One for each slice, within 128 parcels in all | Chosen. Two lost nodes scatter each parcel 21 ways, ten 4 ways, and 22 or more not at all. The 128 is a guess: its cost to scans wasn't measured |

Two neighbours of 92 nodes were stopped, with 3 million facts. Rests were 60 times as long and always on, and parts were 32 KiB, so that small slices
behaved as large ones. The counts of facts and participants were right after each run.

| Seconds from leaving the ring to three copies | Nodes 20, 21 | 7, 8 | 61, 62 |
|---|---|---|---|
| Old | 18.2 | 19.9 | 19.4 |
| This change alone | 10.8 | 15.5 | 15.6 |

**A first try showed almost nothing:** 22.3 s against 21.0, in one pair on 36 nodes. There are two likely causes, which weren't told apart. Its slices were smaller than one
part, and such a file is charged only to its receiver. And the far half of that ring has 17 nodes, so most of them count as rescuers at first.

Homes are unchanged, and the node that has most of a shard stays its stand-in. So an upgrade moves nothing, even while a node is awaited.

## A token bucket

The throttle gave no credit for time spent fetching, storing or between rounds. It now saves up to 250 ms of its budget, which is 5 MB or about 20 ms of CPU on one thread.
The long-run limit is unchanged. One of four nodes was stopped, with 4 million facts and 16 clients on `hard`, so each of the others sent and received about 90 MB.
Only the count of facts was checked.

| MB/s for each node | Run 1 | 2 | 3 |
|---|---|---|---|
| Old | 7.2 | 7.3 | 7.3 |
| This change alone | 8.5 | 8.9 | 8.6 |

What the queries lost meanwhile was not measured.

## A rack that restarts

| Option | Verdict |
|---|---|
| Count exactly a tenth as a mass restart | It mends ten racks and not eleven. Not built |
| Keep a silent rack in the ring for ten minutes | Its witnesses and the state's copies wouldn't be replaced. Not built |
| It leaves the ring as before, but its homes get no stand-ins for ten minutes | Chosen. The planner copies nothing for 40 of 400 nodes, then or when they return |

A shard that is left with one copy gets a stand-in after 15 s. That now holds for racks that are over a tenth of the cluster too, where it used to wait ten minutes.
It doesn't while most of the cluster is silent, which is a whole restart. The price is that a destroyed rack's shards have two copies for ten minutes, unless its nodes are removed.
A controller that starts during the wait counts its ten minutes afresh.

## No wait ends during a repair

At 38 GB a node, repair outlasts the ten minutes by estimate, and new homes would then start the copying again. Now no awaited node is given up while
any awaited shard has repair copies planned. The rule covers all of them, because giving up one node changes its neighbours' homes too.
Copies that keep failing therefore prolong the wait, until the node is removed.

## Who goes first

Compaction, splits and purges of files now start nothing while repair copies are planned, and moves wait too. They go by the plan, since `under_replicated` stays above zero while a rack restarts. Copies to a node
whose last one failed don't count, or a repair that lacks room would keep a purge from making any. Copies of a last copy get a quarter of a busy core in place of a twelfth. That was not timed.

**A `create` once stalled for a minute** beside a rack's repair and builds of cuboids. On 400 machines it didn't recur: it took 1 s, before any of this. Reading showed two ways in which it could.

| Cause | Fix |
|---|---|
| Commits race, and the controller makes one after another. A writer whose try takes longer than the gap loses every time, which `ChangeTest` reproduces | After a lost race it claims the next turn in its staging record. A lock on commits would cost every writer two more writes, and let a paused one stop the rest |
| A state was written by the same low-priority threads as copies and builds, and queued behind them | States have threads of their own |

Which it was is not known.

## Left

- **The goal of 40 s** is not shown. By estimate the changes give 32 to 57 s. A last holder still doesn't shed its other parcels' queries.
- **Every planned receiver counts as a rescuer,** even one that its source won't reach in this round. Counting only the first few of each lane would free more third copies in rings of under a hundred.
- **A file of one part or less** isn't charged to its source.
- **Rings of under 32** await no node, so a rack that leaves such a ring gets new homes at once.
