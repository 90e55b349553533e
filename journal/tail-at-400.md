# The tail on 400 machines

## Questions

One machine can't answer these, since they come from hundreds of separate cores and links.

1. Is the tail caused by mergers that are swamped, or by random stalls? The simulator fits the published figures with either, and they need different remedies.
2. Does `optimize` at 1.5 billion facts keep every node within its memory?
3. How long does a night take with one budget of CPU, and what is p99 meanwhile, with a node paused?
4. What does a lost rack cost, now that repair goes from many to many?

Ten machines come first, only to check the bundle and the procedure.

## The first run

This is 89a547e with the log of slow scans, so it has the old run format. The machines were 400 virtual Zen 5 cores with 4 GiB each, in ten racks, on a tunnelled network.
They are quicker than [0.3.0's](hard-mix-at-400.md), so the two can't be compared. There were 1.5 billion facts of a fresh seed, four gateways, and 250 clients of `hard`.
Each figure is from one run. No statement failed, and 48 answers taken after the night equalled DuckDB's.

| | A second | p99 | Its ten-second p99s |
|---|---|---|---|
| The minute after the first load, which took 175 s | 195 | 3.1 s | 1.9 to 4.0 s |
| Quiet, after `optimize` | 232 | 2.2 s | 1.8 to 2.9 s |
| 200 s with a night, acknowledged in 154 s, and a paused node | 174 | **4.4 s** | 2.0 to 6.3 s |
| 20 s, and then 70 s without one rack | 169 | 3.9 s | 2.1 to 5.1 s |

`optimize` had a log of 11,934 requests. Its first cuboids served after 11 s, and all 653 after 164 s, in 856 MB. It gave up four. No node had less than 1.6 GB available meanwhile.
A `create` beside the lost rack took 1 s.

### What the slow scans waited for

| The last node | Of 2,107 lines |
|---|---|
| Had a long queue of ordinary scans | 56% |
| Was asked late, by a move or a hedge | 31% |
| Had under 55% of its core | 10%, most of them while the night moved bytes |
| Spent a quarter of the wait on merging | 3% |
| Was in an exchange, or its reply was slow to arrive | under 1% |

So **neither guess was right.** Mergers are seldom swamped, and stripes would gain nothing. Nor are the stalls random. The same dozen nodes come last again and again: they had needed
12 to 30% more CPU time than the quickest for the same generating and loading. They make a quiet p99 twice the mean, where a perfect queue has 1.4.

The rest of the tail is in the ten seconds when all 400 nodes lose their cores together, and throughput halves. Those had two causes.

- **A night's bytes.** While facts were staged, and again while runs were stored, user time fell from 76% to 41 to 56%, where the budget allows a fall of 14. Paced threads kept to it. The kernel,
  the tunnel and the host took the rest: about 30 ns a byte at each end, where the price stopped at 10 and ignored the host's time.
- **A wide top that ends in an exchange,** about one in sixty. It makes 19,000 requests, and its scans last 150 to 620 s in all. They are paced as heavy work, but each node then sent all its pieces at once, at a price of 4 ns a byte.

Admission wasn't built: in the simulator it cost 9% of the throughput, and it does nothing for either cause.

## What was changed

- The price of a byte counts the host's time, and may reach 40 ns. Replies pay the same price, and a heavy work sends each piece only when the one before is repaid.
- Connections stay open for a day and not a minute, so a tree is warm for the first statement of the morning. No connection needed a flag for that, since those between all pairs of nodes end with their build.

## Further questions

5. Do the new prices, the tiles and the lagging cuboids lower p99 during a night? A hundred machines of the same density have the same load on each node, so both builds can take turns there.
6. At the year's end's density, does a node gain from being asked mostly for the slices that it holds first? Its cache would then have three times the room for each fact. That needs nodes with their own memory, and about 24 of them.

## A hundred machines

0cb67954 ran first, and then 89a547e, on the same machines (Zen 4, where one was looked at) with 375 million facts of a fresh seed and 250 clients. A night began 50 s into a run of 230, and a node was paused 15 s later.
Each is one run, no statement failed, and **the answers were not checked.**

| | 89a547e | 0cb67954 |
|---|---|---|
| The first load | 84 s | 92 s |
| A second with no cuboids, once warm | 188 to 231 | 176 to 204 |
| A second after `optimize`, once warm | 207 to 250 | 218 to 264 |
| The night is acknowledged in | 106 s | 52 s |
| p99 of the whole run; of its worst ten seconds | 2.8 s; 4.2 s | 2.7 s; 3.2 s |
| Wide tops: p99; the longest | 5.4 s; 10.0 s | 3.3 s; 5.3 s |
| A second in the two minutes after the commit | 175 to 219 | **113 to 157** |

So the bursts are lower, and the night is acknowledged in half the time, but p99 hardly moved. The cost went to after the commit. Cuboids then lag, people are counted by scans, and the catching up
takes its share. That lasted about 150 s, after which the cluster served 195 to 250 a second. Many changes landed together, so none can be credited by itself.

## The year's end

24 machines had 8.75 million facts each, in five batches, with no learned cuboids. `experiments/scheduling/first_holder.patch` made the other two holders three times as dear, in turns of a minute.
**That trial says nothing.** Only its last 80 s were kept, and the controller was building cuboids by their end. They had 49 to 50 a second with equal prices, and 31 to 50 with the patch.
p99 was 6.4 to 9.9 s throughout, where the aim is 3.

## Questions for the tuned scan

7. Does counting people before the commit remove the dip after a night on separate machines, and what does it add to the acknowledgement? Three nodes can't show the merging of cells across districts, or the price of their bytes.
8. At the year's end's density, do a paused node's stand-ins, whose caches are now cold, become the stragglers? That needs a ring with many nodes, each with its own memory. A hundred machines answer both.
9. Which cuboids should gain a night before its commit: none, those of people, or all? The aim is an acknowledgement in 110 s, and the lowest p99.

Five machines come first, only to check the procedure. Then 64 have day one's density, since districts begin there, and 32 the year's end's, since trades do.

## Sixty-four machines

These machines were far less alike than the earlier ones. A slice's scan took from 0.31 to 1.6 ms, with a median of 0.56. They had 240 million facts of a fresh seed, two gateways, 250 clients and 585 learned cuboids.
Three builds each loaded one night beside the queries, with a node paused from 20 s in until 15 s after the commit. **Each is one run, the table grew between them, and the answers were not checked.** No statement failed.

| | 303365d1 | With the cache's heap, and its waste forgotten | With all the changes below but the last |
|---|---|---|---|
| Facts before the night, millions | 264 | 288 | 312 |
| People are counted | before the commit | before the commit | after it |
| A stand-in's price | 1 | 2 | 1 |
| Quiet: a second; the cache, MB | 224; 930 | 223; 1,245 | 213; 1,000 |
| Acknowledged in | 216 s | 216 s | **67 s** |
| While facts are staged and built: a second; p99 | 170; 2.8 s | 162; 3.3 s | 170; 3.1 s |
| While people are counted: a second; p99; the cache, MB | 111; 3.4 s; 440 | 129; 3.8 s; 770 | 153; 2.7 s; 950 |
| From the load's start to 30 s after its commit | 148; 3.6 s | 147; 3.6 s | 152; 3.7 s |

So the same p99 now holds 18% more facts, and the acknowledgement takes a third of the time. **Counting people before the commit lost** (questions 7 and 9). It added 145 s where 45 were planned, and throughput still halved at the commit.
`all` would have added the totals' 50 s or more, so it wasn't run. That path [came back later](after-a-commit.md).

| Cause | Evidence | Change |
|---|---|---|
| Builds ruined the cache for good | `optimize` took it from 1,230 MB to 100. A night of 23,000 facts a node took it to 707, where it stayed. Evicted arrays left gaps, gaps counted as memory, and so more was evicted | [A heap for the arrays](first-holders.md). Waste is forgotten while the node is well within its limit. A lone build evicts nothing for what it only reserves |
| Memory went back to the system several times a second | 20,000 page faults a second, and 200 MB left in huge pages | During a build that begins at 95% of the limit, and not 85%. With the smaller cache, faults fell to 4,000 |
| A build could rest while it held a lock that scans need | Nodes were up to 13% idle with full queues. The lock was found by reading, and not in a trace | No thread rests inside those locks. Nodes were then at most 2% idle |
| Every step waited for the slowest machine | Two rounds of `optimize` took 90 and 106 s, where most nodes had finished in 30 | Nodes get slices by their pace in recent builds. That machine had recovered by then, so the gain is unmeasured. The last builder took 1.2 to 1.3 times the median with paces, and 1.3 to 1.6 without, in builds of other kinds |
| Compaction began with the commit, beside the catching up | Its bytes left queries 57% of a core, against 85. Those were the worst ten seconds of every night, at 4.1 s | It has half the share, as catching up does. This wasn't run there |

The changes went in together, so none has a gain of its own. With a full cache, a price of 2 served the same statements at 219 a second, and a price of 1 at 211. Two runs of one build differed by 2%, so day one's price stayed.

One loss is unexplained. While cuboids are built, a statement takes about a fifth more CPU time, with a full cache and a profile of the same shape.

### The year's end, on 32 machines

This was 303365d1, with 280 million facts in five batches and no learned cuboids. It served 65 a second with a p99 of 5.4 s. With a night and a paused node it served 50, with 7.2 s. The night took 32 s.
Question 8 got no clean answer, since every node lost two fifths of its cache at the same time. The longest queue grew from twice the median to four or five times, with up to 5% of the cores idle.
The two nodes that came last most often had been among the slower ones before the pause.

## Questions for 0.4.0

10. Which of the aims at full size does the release meet? Those are stated for 400 machines, so it takes one run there.
11. And at the year's end's density? Loading it takes as long as that whole run, so 50 more machines have it meanwhile. Fifty have as many slices each as 400 do.

## 0.4.0 on 400 machines

[Scale](../docs/reference/scale.md) has the figures and the method. **The night's p99 was 9.2 s, the worst yet at this size.** No older build ran on those machines, so a regression is neither shown nor ruled out.
The 64 machines had suggested about 3.5 s. They were the wrong test: they met an exchange every few minutes, and this night met about eight in 100 s.

| Ten seconds by the clock, as the nodes' means | A second | p99 | Traffic, MB/s | The kernel and the host | Idle |
|---|---|---|---|---|---|
| Quiet | 196 | 1.8 s | 1.0 | 17% | 11% |
| Two exchanges begin | 147 | 2.9 s | 20.5 | 31% | 10% |
| The next | 141 | 6.2 s | 10.9 | 26% | 21% |
| The night is staged, beside exchanges | 59 | 8.0 s | 20.4 | 50% | 4% |
| Twenty seconds later | 42 | 10.4 s | 10.1 | 32% | 29% |
| The night's last builders, with no exchange | 156 | 2.9 s | 1.4 | 29% | 5% |

In the worst twenty seconds, four nodes came last far more often than any other. In the lines that were read, their processes had about 30% of a core. The first of them stopped answering the loader too, so the night was staged twice.
A second night with no wide tops had a p99 of 6.0 s, so exchanges aren't the whole cause. It began a minute after the power cut, on a tenth more facts, with lagging cuboids, and while results were being fetched from the nodes. So it is no clean comparison.

These come from reading the code, and none was tried:

- Heavy work has the whole core once a node has had no ordinary work for 20 ms. Nodes that wait for a slow one fall idle, and so may flood it. Builds remember queries for a second or two for that very reason.
- The sender pays for an exchange's bytes, at its own price. A machine that is three times slower receives at the others' pace.
- The price of a byte is measured only during builds.

`optimize` was slow. Its rounds took 16, 31, 106 and 190 s, with cuboids of up to 62 MB, and it was stopped in the fifth. The first run's 653 cuboids had 856 MB, and these 435 had 1.9 GB.
They saved about 15% of the machines' time. Whether the paces helped can't be told.
