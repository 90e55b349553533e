# Where the time goes

## The question

The last night on 400 machines waited three minutes for stragglers that nobody could name, and its p99 was 2.2 to 2.6 times its mean. Forty machines showed neither.
So at full size: when do half, nine tenths and all of the machines end each step, what do they do until then, and why are the last ones last?
And once that has been acted on, does the release meet its number? Only 400 have slow hosts in such numbers.

**Method.** Two runs of `tools/tail`, as [scale](../docs/reference/scale.md#method) describes, and then `python -m tail explain`. A load logs when its machines end each step, and every host is sampled each five seconds.
The runs had **different machines and seeds,** and some of the second's had no AVX-512. In the first, `optimize` was stopped early, so a round of cuboids ran through most of the night, and its steps' starts are reckoned from the load's stopwatch.
Between them came four changes: [hurried stragglers and the cache](stragglers-and-the-cache.md), [ranks' cutoffs](rank-cutoffs.md) and [the rule for hedges](choked-stretches.md). So no change has a gain of its own here.

## The table

*Statements*, *background* and *network* are computing. The last includes the tunnel and the kernel's upkeep, and *host* is time that the virtual machine was kept from its core. All are percent of the nodes' cores, up to the 90% mark.

| | Took | Limit | Half, s | 90% | Last | Statements | Background | Network | Host | Disk | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **Before: the night** | 797 s | | | | | 66 | 2 | 17 | 9 | 0 | 5 | |
| Staging | | | 46 | 83 | **283** | 53 | 5 | 17 | 8 | 0 | 16 | Equal work, at 0.4 to 0.8 of the usual speed, and 4% of a core |
| Building | | | 51 | 68 | **158** | 65 | 4 | 16 | 10 | 0 | 5 | The slowest of those again, and others at 0.3 to 0.4 |
| Counting people | | | 127 | 178 | **278** | 68 | 4 | 17 | 10 | 0 | 1 | Two at 0.3 to 0.4, and one with 1.6 times the slices |
| **Before: a statement** | 1.71 s | 0.3 to 0.55 s | | | | | | | | | | |
| **After: the night** | 490 s | 300 s | | | | 70 | 5 | 16 | 8 | 0 | 0 | |
| Staging | | | 46 | 56 | 65 | 69 | 4 | 18 | 10 | 0 | 0 | Equal work, at 0.4 to 0.8 of the speed |
| Building | | | 50 | 66 | 76 | 70 | 4 | 17 | 9 | 0 | 0 | Up to 1.5 times the shards |
| Counting people | | | 83 | 99 | 111 | 70 | 8 | 14 | 8 | 0 | 0 | 1.3 to 1.4 times the slices |
| Adding to totals | | | 112 | 142 | 160 | 70 | 7 | 15 | 8 | 0 | 0 | Nothing marked: 0.8 to 0.9 of the speed |
| Their last merges | | | 1 | 4 | 14 | 76 | 1 | 14 | 8 | 0 | 0 | 0.6 to 0.9 of the speed |
| **After: a statement** | 1.65 s | 0.3 to 0.55 s | | | | | | | | | | |
| The same, with no night | 1.39 s | 0.3 to 0.55 s | | | | 81 | 0 | 12 | 7 | 0 | 0 | |

**The limits.** A statement's figure is the mean wait, which for clients who never pause is 250 over the rate. A statement read 5.1 GB of columns (5.3 before), by the nodes' own count. A Zen 4 core streams 6 to 10 GB/s, as measured on another machine, so 400 could serve 470 to 790 a second.
The night's own work was 24 core-seconds on each node, outside the kernel. It may take 8% of a core from the statements, which makes 300 s. So the night is at 1.6 times its limit, **and a statement at three to five times.**

| A request, in the night | ms | Of that, in the longest queue | Finishing | Nodes' scanning, in all |
|---|---|---|---|---|
| Before: the typical one | 1,721 | 1,369 | 0 | 1,603 |
| The slowest 1% | 4,397 | 2,244 | 5 | 4,141 |
| After: the typical one | 1,750 | 1,624 | 1 | 1,644 |
| The slowest 1% | 4,063 | 3,394 | 3 | 3,878 |

Those are medians of the gateways' logs. None waited for admission.

## What it said

| Seen before | Kind | Done |
|---|---|---|
| 390 of the night's 797 s came after the 90% marks | A tail | The last eighth of a step's machines get a fifth of their cores. The tails were then 59 s in all, and both kinds of cuboid were ready at the commit |
| Nodes were a fifth idle for two minutes | Waiting, for six nodes | They get no hedges. The second night had no idle spell |
| Six statements were never answered, and eleven after a rack was lost | More work | Bounded ranks drop their rows in the scan. None failed after that |
| The cache fell from 1,290 MB to between 820 and 1,170 | | It now stayed between 1,140 and 1,390 |

**p99 hardly moved,** from 3.91 s to 3.66, though the quiet p99 of the second machines was 3.23 s against the first's 2.70. The worst ten seconds went from 6.98 s to 5.08.

## What stands in the way

1. **The nodes are busy, so a statement needs less to do.** They were never idle, and the typical request spent 93% of its time in a queue. The mean is 1.65 s, so no order of service gives a p99 of 1.5.
   A scan costs 2.3 to 2.7 ns a fact. In a node's profile no function had over 2.7%, and [cuboids save a quarter at most](merging-cells.md#the-choice). Within twice the limit needs 250 to 400 a second, where there are 151.
2. **A quarter of each core goes to the tunnel and the host.** Real machines would not pay most of that, but none were measured.
3. **A gateway on a starved host sets the p99.** One of the four lost 36% of its cores to its host. It served 21% of the statements, and 57% of the slowest hundredth. Its p99 was 4.37 s, where the others' were 2.91, 3.12 and 3.25.
   A client stays with its gateway, and nothing moves a session or its gathering to another.
4. **The first 100 s of a night and the 20 s around its commit** have a p99 of 3.7 to 4.9 s. The network then takes up to ten more points of a core. Which messages those are wasn't traced.
5. **With slow machines, one parcel can set the pace.** In [the slow night](choked-stretches.md#three-slow-holders-of-one-parcel) the nodes mostly waited, and p99 was 19 s.
6. A fifth of the slowest hundredth are wide groups and wide tops, which are 3% of the mix.
