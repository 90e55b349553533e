# Merging large answers on the nodes

**Problem.** `count(DISTINCT lab_value)` sent every value to one gateway: 6.5 million at 10 million
facts, and so about 8 GB at 1.5 billion. The mode, and a top with no bound, did the same with values
and groups. A tree doesn't help, since merging them makes them no smaller.

## Options

| Option | Why not |
|---|---|
| K nodes each gather one hash partition, as a filter | K scans. A node can merge about 85 MiB, so K would be about 100 |
| Nodes push partitions to their owners, as most engines do | An owner that dies takes what it was sent, and a sender that dies may have sent half. It needs its own rules for coverage, retry and cancel |
| Nodes pull, and a holder keeps the other pieces for the other askers | Chosen |

Only the last was built. A request for a piece names its facts as any request does, and the shelf of pieces
is only a cache. So the gather's proof of disjoint, complete coverage holds for each share unchanged, and a
lost piece is scanned for again. The one new rule is that askers must agree on a holder, or each parcel
is scanned three times. They take the first that answers, whatever its queue.

**The grid.** With one level, every node would connect to every other. The tree's branches already make
rows, so a merger cuts its merged piece again, and finishers ask along a column. That is the same code
as for a leaf. At 120 nodes, no node that was looked at had over 110 descriptors.

**Finished answers are joined, not partial ones.** Then `HAVING`, any top and medians need no code of their own,
and a `ROLLUP` of distinct counts is right, since shares have no value in common. The price is a second
scan for the other aggregates beside a distinct count, and that `sum(DISTINCT)` of doubles can't be cut by value,
as each share would round.

## When

The layout knows how many values a column has, but not what a filter leaves. So each request carries its
part of a limit, and a node that passes it fails at once. That wastes up to one scan: at 120 nodes a query in shares
read the facts 1.2 to 2.1 times. My first rule gave each request a part by its parcels. But where every
parcel has most of the groups, one parcel's reply is as large as three's, so a request now gets at least an equal part.

`docs/internals/queries.md` has timings, from a machine at a load of about 100. Shares cut the time of a distinct
count to a third, and the gateway's CPU to under a tenth. Its peak memory after the top was 67 MB against 2.2 GB. They
cost the whole cluster the same CPU for the count, 1.7 times for the mode and 2.9 times for the top. The goal is
throughput, so they are used for memory and not for speed. A lower limit for an idle cluster was
considered and left: values that are dense, such as `cost`, merge as arrays of counters, and cutting
would list them one by one.

**Older nodes** would ignore a new field and send the whole partial as if it were a piece. So a piece names
its parcel in a field of its own, and they see a request for nothing, which they refuse. With one node of
the earlier release among 16, two queries fell back and were right, and two that didn't fit the gateway failed
with 53200.

**A hang of my own.** Bulk delays probes, so a piece is asked for elsewhere only after half a second of
silence. But a gather looked for lost parts only when a node's state changed, and a node that was asked
just after it fell silent never changed again. The test with a paused node hung three times running,
having passed once. A gather now keeps looking while any node that it has asked is silent.

## Hundreds at once

A gateway runs two exchanges at a time, so a crowd of them queues. 200 wide groups were sent at once to three one-thread nodes with 11 million facts, on four cores of a very busy machine.

| Two runs | All were answered in | Nodes' CPU for each | Their busy cores |
|---|---|---|---|
| As planned | 6.4 and 6.2 s | 56 and 52 ms | 1.7 and 1.6 |
| Forced into exchanges | 13.8 and 17.3 s | 80 and 100 ms | 1.2 and 1.2 |

So most of the wait is the work itself. More places could have saved about a third here, but each exchange may take much of every node's memory, and they weren't tried. A test has 200 wait together, and checks each answer.
