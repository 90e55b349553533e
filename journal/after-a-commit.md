# The minute after a commit

On 400 machines, a statement cost 1.7 times its quiet CPU just after a night of a tenth more facts, and 1.3 times once all had settled. Nobody knew why.

## The causes

`experiments/commits/after_a_night.py` starts copies of one cluster: three one-thread nodes of 2,048 MiB, with 3.75 million facts each in 32 slices, and 1,216 learned cuboids.
The copies serve the same new statements of `hard` at the same time, in rounds of 500, and only one loads the night. Two copies with the same facts differed by up to 3% in a round, on a machine at a load of about 120.
The figures are the CPU time of the nodes' query threads, over that of the copy with no night. It is one run, and the answers weren't checked.

| State | CPU | Facts chosen | Slices scanned |
|---|---|---|---|
| The first 2,000 statements | 1.48 | 1.3 to 1.6 | 1.2 |
| Later, with both kinds of cuboid still lagging | 1.32 | 1.2 to 1.7 | 1.2 |
| Totals have caught up, and people lag | 1.27 | 1.2 to 1.45 | 1.07 |
| Single rounds after a catching up had evicted a fifth of the cache | 1.5 | 1.3 | 1.07 |
| Settled | 1.16 | 1.10 | 1 |
| Settled, with no cubes or participant sets on either side | 1.14 | 1.10 | 1 |

So the facts explain 0.10, and lagging cuboids 0.16, of which people have two thirds. In a profile of the settled copy, about 0.03 more went to unpacking what the cache had no room for, and 0.01 to making participant sets.
The guesses that the second run in each slice costs much, and that the night's facts are chosen more often than others, were wrong for this mix.

## Cuboids

Catching up takes 11 core-seconds a node. Within [the budget](one-budget.md) of a busy machine that is minutes, so the cuboids lagged throughout the minute that counts.

| Option | Verdict |
|---|---|
| Correct lagging counts of people with a scan | It [would save nothing](lagging-cuboids.md#the-minutes-after-a-night) |
| Catch up the most useful cuboids first | Each kind would need several lags, and each step another decoding of the table. Not built |
| Give the catching up more of the machine | Statements lose more at once |
| **On a busy cluster, a large load gives both kinds the batch before it commits** | Chosen. No loss adds to another, and what the counting evicts is back before the facts grow |

That was [tried and dropped](tail-at-400.md#sixty-four-machines) once, for people alone: it tripled the wait for the acknowledgement, and a ruined cache hid its gain. The cache has been mended, and a night may now take ten minutes on a busy cluster.
An idle one acknowledges as soon as before. The price is that a withdrawal which queues behind such a load waits longer too.

The cost is large. Beside 24 clients, on a machine at a load of about 100, the three nodes had built a night after 59 s, and acknowledged it after 279. People took 142 s of that, and totals 77. It is one run, and nothing ran on many machines.

## A cheaper count of people

A quarter of the catching up went to finding each participant's first row for each combination of a cuboid's *per* levels. The 375 cuboids of people had 199 different sets of those, so the rows are now found once for each set, and kept as bits.
People then took 33 core-seconds where they had taken 36, beside a compaction. But totals, which only gained [paths](paths-as-keys.md), also fell by a tenth in that run, so some of it may be noise.

Counting only the night's entries, and looking each up among its participant's old rows, was reckoned to save another quarter. It needs deltas for people, and wasn't built.

## The new run in a full cache

A column earns its place by its uses, and the older runs have ten minutes' worth. So a new run's columns were read packed until they had had as many, which by the ranks' arithmetic is a minute or more for all but the commonest.
A run that arrives now inherits each column's worth for a row from the slice's largest run. So does a merged one. The lab's caches were only a few minutes old, so it probably understates the gain.

## Together

This is another run, of all the nodes' CPU time. Both copies loaded the night while idle, so they had no time to refill what the counting had evicted.

| Statements after the commit | Cuboids before the commit | With the inherited worth, paths and the cheaper count |
|---|---|---|
| The first 500 | 1.42 | 1.30 |
| The next 500 | 1.28 | 1.16 |
| The next 1,000 | 1.18 | 1.18 |
| The next 2,000 | 1.16 | 1.13 |
| The next 2,000 | 1.11 | 1.11 |

At the 400 machines' rate, the first ten seconds are about 2,500 statements. They now cost 1.2, and the settled cost is that of the facts.

## Left as it was

- Participant sets are extended after the commit, which should take a node about half a second. Doing it beforehand would need both versions in the cache.
- A compaction of a slice still loses its sets and indexes, since a node isn't told that the merged run has the same facts. That wasn't measured.
- Counting people still evicts up to a fifth of a full cache.
