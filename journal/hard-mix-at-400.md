# The hard mix on 400 machines

The aim was a p99 of 1.5 s while a batch loads and a node is paused. The best run of the first sitting had 4.6 s, and of [the second](#a-second-sitting) 4.0 s. The first sitting's runs were on
one set of 400 machines, and each was made once, so small differences mean nothing. 0.2.0 was not run beside them.

## The runs

| Build | Facts | Quiet: a second, p99 | With a load and a pause | That load |
|---|---|---|---|---|
| f1eb919, 952 cuboids | 1.5 billion | 168, 4.3 s | 106, 9.0 s, in its first 175 s | 279 s, with no queries after those |
| 40032e0: [working windows](top-n.md#at-15-billion-facts), cheaper feeding, 581 cuboids | 1.5 billion | 201, 3.4 s | 123, 7.0 s, one refusal | 527 s |
| The same with earlier hedges | 1.65 billion | 180, 2.3 s | 126, 4.6 s, one failure | 460 s |

`optimize` showed no gain in throughput: the last ten seconds before it had 192 a second, and the forty after it 143 to 202. Cubes wholly answered
13% of the statements, after a log of only 7,500. Runaway tops hid whatever they saved.

## Hedges had stopped firing

During a load, the slowest statements had waited 5 to 9 s in *one* node's queue, and had no hedge. The median node had three parcels queued, and
some had 60 to 137 while their neighbours were idle. Hedges were 0.1% of requests, from a budget of 5%.

A request was late at three times the query's slowest reply so far. That works among five replies. Among 165 with a long tail, each reply
raises the bar for the next. Now only the first three quarters count. The gateways alone were restarted for each line, with 1.65 billion facts:

| Late after | A second | p99 of each ten seconds, s | Hedges a scan |
|---|---|---|---|
| 3 times the slowest reply | 99, 128, 211, 197 | 7.6, 2.9, 2.4, 2.1 | 0.2 to 0.5 |
| Twice the third quartile, beside a compaction | 135, 164, 162, 175 | 3.8, 2.3, 2.8, 2.6 | 7.8: the whole budget |
| 3 times the third quartile (chosen) | 167, 191, 171, 191 | 3.0, 2.0, 2.2, 2.3 | 5.4 |

In a calm ten seconds the old rule is as good, and perhaps a tenth faster. The new one wins whenever some node stumbles, which under a load is
always. Twice was not chosen because a spent budget leaves nothing for a real straggler. A hedge keeps its statement's age, so it goes to the
front of the other holder's queue, and the loser is mostly cancelled before it has begun.

## What was left

- **The ring.** With stragglers hedged, the queues stood on nodes 241 to 250, next to the paused node 240, and the rest were a fifth idle. A third
  copy far along the ring cures that [in simulation](around-the-scan.md). Letting a lost node's stand-ins answer would cure the pause's part. Neither is built.
- **The build's pace.** Staging took 131 s and building 316 s, for about 10 core-seconds a node. At a twelfth of a core, each of its steps lasts as long as its
  slowest node takes. I took the first of these runs for a hang on the paused node. It committed with that node still paused.
- **Two wide tops failed, and neither cause is proven.** One got 54000. It can only have been cut by aggregates, which drops its limit, probably after
  being crowded out four times. A top now waits instead. The other got 08006 in an exchange of the old epoch, 20 s after the commit, as compaction began and
  the paused node returned. [Its likely cause](#a-second-sitting) is mended.
- **Repair** of two neighbours committed its first copies after 67 s and its last after 127, beside a compaction. Pacing last copies kept p99 at 3.9 s, and missed the aim of 60 s.

## Wrong guesses

- That the SYS time and the tunnels, a third of a core during staging, were the load's whole cost. Idle time was as large, and came from the queues above.
- That 16 machines would show most gaps. Neither the windows' failure nor the hedges' can be seen with so few replies.

## A second sitting

5054561 has [traded third homes](placement.md#trading-third-homes), [moved requests and heavy exchanges](stragglers.md#moving-what-is-left-behind), and
[hurried builders](pacing.md#hurrying-the-last-builders), along with other work on scans and tops. The machines, the seed and the cuboids were new too, so the changes can't be told apart
here. Each run was made once, and the load only once in a closed loop, where three were wanted.

| | First sitting | Second |
|---|---|---|
| Quiet on 1.5 billion facts: a second, p99 | 201, 3.4 s | 202, 2.9 s |
| Quiet on 1.65 billion | 180, 2.3 s | 198, 2.4 s, in 24 s |
| A load and a pause, from 1.5 billion | 123, 7.0 s, one refusal | 166, 4.0 s |
| The same from 1.65 billion | 126, 4.6 s, one failure | only at a fixed 140: 4.5 s |
| That load: staging, building, in all | 131, 316, 460 s | 129, 186, 326 s |
| Two neighbours destroyed: p99, three copies after | 3.9 s, 127 s | 4.1 s, 114 s, on 1.8 billion |

The nodes were 93 to 98% busy through the load and the pause, where they had been a fifth idle. So the ring is no longer the limit.

**The 08006.** I found this by reading, and did not reproduce it. A node forgot a replaced parcel 3 s after its last use, and an exchange's passes are further apart than that.
A merger then waited 2 s and reported only its own unprepared nodes, which ended the try. So each try taught one row of twelve, and the gateway gave up after 10 s. A node now
remembers a parcel while it has the files, and a failed try reminds every node. No statement failed in the second sitting, across three commits.

**Wrong guesses**

- That trades would raise the quiet throughput by 40%, as simulated. It didn't change on 1.5 billion facts. A statement's share of the busy cores rose from about 1.7 core-seconds
  to 2.0, of which 220 requests a scan in place of 165 must be a part. On one node during a load, the tunnel, its kernel worker and the network thread had 16% of the core.
- That the tail was the threshold for a move, since the slowest cheap statements had been moved at about 1.5 times a long wait. With the gateways alone
  changed, on the same 24 s of statements, 1.15 gave 193 a second and a p99 of 2.6 s, against 198 and 2.4. The wait itself had grown on every node, behind wide tops.
- That niced CPU time shows what a load costs. The worst minute had 6% of it, and 15% more of the kernel's and the host's, for bytes and fresh pages, which nothing paces.

**Left.** Staging every fact twice, and through an all-to-all, is the dearest part of a load. A batch of 400,000 facts still took 91 s, mostly in planning and its parts' turns.
A parcel's repair goes to one stand-in in one stream, where its ten slices could go to ten. The labels' funnel on a first load was not touched.
