# A night's stragglers, and its cache

[On 400 one-core machines](one-budget.md#four-hundred-again), a load waited five minutes for its count of people and then threw it away. The nodes' caches also lost a third, and didn't regain it.

## Who was late

That run had sampled every machine each five seconds, so a node's count ended when its niced time did. The count began at 215 s.

| Nodes that had ended | At, s |
|---|---|
| Half | 305 |
| Seven eighths | 335 |
| 398 of 400 | 390 |
| The last two | not by 515, when the load gave up |

The median node spent 8 core-seconds, mostly with 8% of its core. The last two had spent 14 each, with the least budget, 4%.
Both had scanned as fast as the others until the count began, and did a third as much from then on, with twice the time in the kernel and the host. So their hosts had probably become busy.

**The guesses that were wrong:** the paused node's slices had no part that the samples show, no merger was late, and the round had not begun again.

| Option | Verdict |
|---|---|
| Give out slices by measured speed | It was already done, and spreads a missing node's along the ring. These two had been quick in the build that measured them |
| Have other holders race a late feeder | Its lists may have been merged with others', and can't be taken out. Not built |
| Count only the night's entries | Still the real remedy, and too large for now |
| Totals before people | They cost over half as much, for [half the gain](after-a-commit.md#the-causes) |
| **The last eighth of the feeders get a fifth of their cores** | Chosen |

An eighth at 20% is 2.5% of the cluster, where all had spent 4 to 8. The price is that those few machines serve fewer statements, which must go round them.

The next run on 400 machines had the same tail in the night's other steps. Half of the parts had staged after 46 s and the last after 283, and half of the builders had ended after 51 s and the last after 158. So it is one rule for every step of a command, among eight machines or more. The controller's work is never hurried.
Whoever directs a build tells its last builders. A part keeps one request open at part 1, which answers when few are left, and the part then tells its own node. Polling would have cost part 1 a handshake each time.

The last few may also pass the load's bound by a minute, since ending would waste everyone's work. The bound is five minutes, or 510 s from the load's start, so that a night ends in ten. Either kind begins if 90 s are left. Totals had needed people to take under two minutes, which 400 nodes never would.

**The gain is reckoned, not measured.** From 335 s the two had at least 8.7 core-seconds left, which is 44 s at a fifth. So the count would have ended from about 380 s on.
On eight local nodes beside 24 clients, `background_share` went from 5% to 20% for the last part and the last builder, and then lapsed. What that costs statements was not measured.

## The cache

Its limit was half of the sum of its own bytes and the machine's available memory. Two things took from that sum.

**A waiting loader kept what it had freed,** since the allocator gives memory back only while it is being called. `experiments/commits/loader_memory.py` watched a part of 375,000 facts, with one core and 16 nodes.

| MiB | Peak, with mapped files | While it waits |
|---|---|---|
| Before, two runs | 316, 282 | 151, 162 |
| Giving it back once the rows are sent | 280 | 99 |

So the cache gains about 30 MB, and the guess that the loader took most of the loss was wrong. What is left includes the chunks that it keeps for a reserve builder. Its peak is unchanged.

**The node's own freed memory counted as taken.** What the cache evicts stays resident for 30 s or more, so evicting made no room, and the next review evicted again.
A program that took 400 MB could thus cost the cache 400, where 200 was meant. Each heavy statement's freed memory did the same, which fits the swings between 930 and 1,130 MB while the load only waited.

Freed memory now counts as room, but only up to what the machine has available, since it may be gaps that the cache can't fill. The figures of 400 and 200 are the rule's arithmetic. **It has not run on a machine that is short of memory.**
