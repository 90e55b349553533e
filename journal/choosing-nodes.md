# Choosing substitutes and builders

Substitutes, the state's homes, reserve builders and districts' mergers each had a rule of their own. Those that knew of racks didn't know who was alive, and
the others took the next id, which is in the same rack when hosts are listed rack by rack. Three bugs came of that: [a lost rack stopped every change](bugs/lost-rack-stopped-every-change.md),
[half-connected builders were chosen again](bugs/half-connected-builders-chosen-again.md), and [both mergers were in one rack](bugs/both-mergers-in-one-rack.md).
All now rank nodes by `Drawbacks`, and differ only in how they break ties. The options below were weighed, and only the chosen ones were built.

## Finding a live substitute

| Option | Why not |
|---|---|
| No limit on failures | Each paused node costs 4 to 20 s, and a rack may have hundreds |
| Probe every node first | Every builder would dial every silent node, which is how a large cluster collapses |
| Use the controller's view | It lags by seconds, knows nothing of this writer's links, and the controller may be in the lost rack |
| Remember silent nodes for the whole process | A rack that has returned would go without its copies for a while. One second for each commit is cheaper than that doubt |
| **Probe the best three, then twice as many, and give up a rack after three** | Chosen. It also finds room among full nodes |

A node that missed one probe ranks before the unasked nodes of a silent rack, and before full ones. The first order had it last, but a busy writer
misses probes of healthy nodes, and would then have spent its twelve tries on the lost rack.

## Finding builders that all can reach

| Option | Why not |
|---|---|
| Only spread the seven calls over racks | Done, but it misses links from 16 racks on, and single links among 16 nodes |
| Carry the receipts' lists of missed builders into the next try | A feeder that loses every builder has no receipt, and each lesson costs a whole build |
| Try the builders' links before every build | Every load would wait for its slowest call |
| **Try them before a build that follows a failure** | Chosen. It needs no memory of the failure, and no new message |

Blaming builders alone doesn't end when two whole racks can't reach each other, since the next is in one of them too. So the last choice stands, and the
feeders give way.
