# The hard mix on 400 machines

The aim was a p99 of 1.5 s while a batch loads and a node is paused. The best run had 4.6 s. `docs/scale.md` has it in full. All runs were on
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

## What is left

- **The ring.** With stragglers hedged, the queues stood on nodes 241 to 250, next to the paused node 240, and the rest were a fifth idle. A third
  copy far along the ring cures that [in simulation](around-the-scan.md). Letting a lost node's stand-ins answer would cure the pause's part. Neither is built.
- **The build's pace.** Staging took 131 s and building 316 s, for about 10 core-seconds a node. At a twelfth of a core, each of its steps lasts as long as its
  slowest node takes. I took the first of these runs for a hang on the paused node. It committed with that node still paused.
- **Two wide tops failed, and neither cause is proven.** One got 54000. It can only have been cut by aggregates, which drops its limit, probably after
  being crowded out four times. A top now waits instead. The other got 08006 in an exchange of the old epoch, 20 s after the commit, as compaction began and
  the paused node returned. That is not mended.
- **Repair** of two neighbours committed its first copies after 67 s and its last after 127, beside a compaction. Pacing last copies kept p99 at 3.9 s, and missed the aim of 60 s.

## Wrong guesses

- That the SYS time and the tunnels, a third of a core during staging, were the load's whole cost. Idle time was as large, and came from the queues above.
- That 16 machines would show most gaps. Neither the windows' failure nor the hedges' can be seen with so few replies.
