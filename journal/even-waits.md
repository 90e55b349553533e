# Even waits

**Problem.** With 250 clients who never pause, the mean wait is fixed at 250 over the throughput. So p99 is least when every statement takes about the same time from its own start.
On 400 machines it was 2.3 times the mean, and the aim is 1.5. **That aim is missed:** about 1.6 on a table with no learned cuboids, and a simulated 2.0, from 2.3, where cubes answer 17% at once.

**Method.** *Simulated* figures are from `experiments/query_path/tree_simulation.cc`, or from its first draft where marked \*. Both run the real `Gather` on 400 one-core nodes, with a model of the `day` mix.
With 0.4.1's rules the draft gave 269 statements a second, a p99 of 2.14 s and nodes 96% busy, where the machines had 273, 2.2 s and 96%. It has no heavy work, no recipes and no repair.
Cells are means of two to four seeds, for 12 to 30 s. One burst of costly statements moves such a p99 by a tenth.

*Real* figures are of 16 nodes held to three cores, four gateways, 4 million facts and 250 clients of `day`, on a machine at a load of 140. Builds took turns, twice, with fresh statements.

## A statement queues once

Scans within one request kept their place, but each further request from the backend went to the back. Real waits, over the mean of all:

| | Before | After |
|---|---|---|
| `own_function` | 3.1; 3.0 | 1.2; 1.2 |
| `person_averages` | 3.7; 3.7 | 1.3; 1.2 |
| `saved_cohort` | 5.1; 5.0 | 1.1; 1.1 |
| Those three's part of the slowest hundredth | 62%; 58% | 4%; 3% |
| `wide_top`, with a head start of half a wait | 1.2; 1.2 | 0.8; 0.9 |
| p99 | 1.55; 1.71 | 1.64; 1.55 |

**The real p99 did not clearly move,** since those three are only 0.6% of `day`. Where 1% make several requests, as in the simulation, they are the p99.

A statement has 16 requests for each turn. With no limit, a loop would never queue until it was found heavy.

| Simulated, each with those above it | A second | p99, s | Mean of wide tops, s |
|---|---|---|---|
| Requests queue anew | 282 | 2.03 | 1.44 |
| They keep their place | 281 | 1.68 | 1.46 |
| Mergers get the gateway's news of queues and paces | 283 | 1.69 | 1.48 |
| Wide requests start half a wait ahead | 282 | 1.63 | 1.28 |
| Third homes are scattered | 285 | 1.73 | 1.28 |

All five rows have the shorter queues of slow nodes, below. Without them, the news took p99 from 1.77 s to 1.69\*, and the longest wait from 3.7 s to 2.6. With them it shows no gain on even machines.

**Half a wait was too much.** On real nodes wide statements became the quickest, and cohorts paid 5%. On 64 machines they had been only 1.2 times the mean, against 1.08 for cohorts. It is now a quarter, which wasn't measured on real nodes.

## Slow machines

Equal waits in expectation aren't enough. A queue a third as long has a third as many scans to average over, and a wide one stays three times as long. So the queue's price is multiplied by the pace once more.

| A twentieth of 130 nodes at a third of the speed\* | A second | p99, s |
|---|---|---|
| None is slow | 280 | 1.57 |
| The queue times the pace, as before | 270 | 2.21 |
| To the power of 1.5 | 270 | 1.95 |
| **Squared** | 270 | 1.69 |
| Cubed | 270 | 1.65 |

Cubing would magnify the noise of real paces. Where every scan goes through the tree, squaring gained nothing (2.19 and 2.23), since mergers see too few samples.

An exchange gives every node the same part. So a node that takes over twice as long now gives its parcel and its partition to others, who then have two. That gain is reasoned, and not measured.
A gateway that sends every scan through the tree knows no paces, and spares nobody. Slices are not given out by speed: reads alone kept 96% of the throughput with 96.7% of the capacity.

## Scattering third homes

With nodes numbered rack by rack, neighbours in the ring have the same number in different racks. So ten neighbours traded with ten neighbours, or **all failed to trade together.** Two slow machines in such a plain chain
held one simulated cluster in three to 184 a second.

| A twentieth slow, racks numbered in blocks\* | A second | Verdict |
|---|---|---|
| Trades at nine ids, as before | 217 | |
| The nodes that are left over pair the other way round | 257 | Kept |
| And pairs by a hash, within 21 ids | 252 | With racks numbered in turn it made small closed groups, and 213 |
| Within 93 ids (`experiments/placement/hashed_partners.patch`) | 265 | Eight new nodes copied 2.0 times their share, where 1.7 is allowed |
| **A distance for each rack,** one of four | 271 | Chosen. It changes few pairs where racks are numbered in turn, or absent |
| At random | 271 | It needs stored pairs |

With the real placement, the slow cluster went from 233 a second to 275, and p99 from 1.91 s to 1.76. The even one made 6% fewer requests. Over eight more seeds it gained 2% in throughput, but **its p99 was 4% longer,** at 1.81 s against 1.73.
Perhaps nodes with time to spare had absorbed the bursts. Real machines are seldom so even, and a choked stretch costs far more. The 9% that had been expected came from a model with more uneven machines.

| Simulated, with all the changes | A second | p99, s | The longest, s |
|---|---|---|---|
| Even | 285 | 1.73 | 2.7 |
| A twentieth slow | 275 | 1.76 | 3.1 |
| One node paused | 283 | 1.81 | 2.7 |
| A rack of 40 lost, before any repair | 227 | 2.07 | 3.1 |

A lost rack costs a fifth where it should cost a tenth. Trades stay within a rack, so its work must pass from rack to rack along the chain. Random trades lost only a tenth, on 130 nodes\*.
In the lab, 16 real nodes lost a rack of two under 250 clients. No statement failed, 338 checked answers were right, and p99 went from 1.1 s to 1.4.
Its gateways were saturated, so p99 was 2.0 times the mean even when quiet, and wide statements were half of the slowest hundredth.

## Probes in an exchange

On 64 machines, each node probed every other three times a second while an exchange was open, which took about 15% of its core. A peer that owes only pieces may now be quiet for 100 ms times the number of such peers.
That is ten probes a second in all, and a dead peer is found sooner as the others finish. It was not measured on machines again.

## What is left

Statements that start together now end together: nine in ten are within 0.12 s of their contemporaries' median\*. That median itself swings from 0.7 to 1.4 s or more, with the costly statements that happen to be among the 250.
No order of service removes that, unless it puts more than 1% of the statements far behind.

A cube's answer takes no time, so with 17% of them the others' mean is 1.2 times that of all. Holding them back would improve the ratio, and serve nobody.

## What gained nothing

| Tried\* | Found |
|---|---|
| Moving a request at 1.2 times the usual latency, and not 1.5 | 6% less throughput, and a longer p99 |
| A request priced at 0.35 or 1.5 of a parcel | Within the noise |
| Spreading a wide top over all the nodes | p99 1.76 s against 1.59 |
| Pricing quick nodes below the usual | Within the noise |
| Ignoring small differences between users' queues | With 25 users, 1.57 s and 1.58. Fair shares hardly raise p99 while users have equally many sessions |
| Letting messages linger for 100 ms, and not 30 (real) | 7 to 10% fewer packets, and 3 to 4% less of the coordinator's CPU. The nodes would gain under 1%, and an unsaturated cluster would wait longer |

## The audit log's syncs

A backend whose record another's sync has covered no longer syncs. There is no lock, so a stopped backend delays the others by 50 ms at most.
With 64 clients repeating a cached statement, in three turns, a backend's CPU fell from 771, 741 and 715 µs to 658, 653 and 607. The rate rose by 22, 48 and 10%, on a busy machine.
The sync still comes before the nodes are asked. Overlapping them would need a guard on every way in which a label can leave, such as an error's text, to save one sync's latency.
