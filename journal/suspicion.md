# Suspicion that can't feed itself

## The problem

On 992 nodes with one rack paused, 0.4.1 came to count up to 911 nodes as down, and failed 96% of its statements. It later did much the same with no fault. A model testing a thousand nodes traced a loop:

1. An exchange's request has every node's address, so a node took a rumour about any node, and probed that one every 100 ms. With a rack paused, each node dialled the whole rack.
2. Handshakes shared the network thread with probes, so healthy nodes' probes came late.
3. Those verdicts went back in replies and out in requests, hearsay included, and caused more dials.
4. The connections then [kept their buffers](bugs/idle-connections-kept-their-buffers.md), which left no cache.

## The rules

| Rule | What it cuts |
|---|---|
| A node is silent only on first-hand evidence. A rumour in a merger's reply only makes the gateway probe | 3 |
| A gateway's list belongs to the statement. Nodes hand it down unchanged, add nothing, ask those nodes last, and keep nothing of it | 1, 3 |
| A verdict is passed on only within 4 s of its last evidence | Stale lists |
| A node probes a silent one only within 4 s of passing it over, and a gateway while it has statements. The pause grows by 1.6 from 0.1 s to 2 s, unless a part has no other holder. At most four such probes leave in a tick | 1 |
| A probe gets twice the process's own worst recent delay. A silence moves a piece, or is passed on, only after eight times that, and 1.5 times the last false silence. With a node that was never heard it takes 2 s | 2 |
| Handshakes get half of a network thread, in turns of at most 10 ms. One whose client has hung up is dropped | 2 |

The growing pause follows gRPC's backoff, and the longer waits Lifeguard's local health.

## Options that lost

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Keep rumours in the tracker, and let them lapse | A long exchange outlasts them, and its nodes then choose different mergers. With no probes, nothing would clear them sooner |
| Let nodes add their own verdicts to a request | One overloaded node would move its callees' choices, and each move is a dial |
| At most N handshakes open | A paused node accepts and never answers, so a paused rack would hold every place for 10 s |
| Back off in the network layer, for every caller | A command that has just restarted a node would be refused for the pause. Probes were the only source of the storm |
| A thread for handshakes | On one core it gains nothing over turns, and a session would pass between threads |
| One handshake step for each turn of the loop | A busy gateway with turns of 10 ms would need 20 s for a thousand nodes, and the limit is 10 |
| Raise every probe's patience after a false alarm | A short verdict only moves a parcel among connected neighbours, and its speed sets the p99 under a pause |

**A wrong guess:** a flag for "wanted", cleared by each probe. A node that came back just after its last probe then stayed silent until another statement passed it over. A time does better, and is simpler.

**Another:** that a gateway, too, need probe only whom it passes over. A model testing the change found that `shellcube.nodes` then called returned nodes down for as long as cubes answered everything.

## What was seen

96 local nodes in eight racks, with one rack of 12 paused, on a busy machine. One run each:

| After one exchange, the median node had called | Of the paused rack | Of the other 83 |
|---|---|---|
| Before | 12 | 26.5 |
| After | 1, as before the exchange | 22 |

In the simulated cluster at peak load, a paused or slow node costs what it did. A dead one gives 1,578 answers a second and a p99 of 215 ms, where it gave 1,592 and 204.

**Not yet seen:** the collapse itself, before or after, which needs a quiet machine or separate ones.

## Cost

- A dead node that returns is used again within 2 s, where it took 0.1 s, unless a statement is waiting for it.
- An exchange waits 2 s, and not 0.5, for a paused node that neither the asker has ever heard nor the gateway has reported.
- Just after a pause of a few seconds has ended, the next one holds an exchange for up to about 4 s.

**Tests.** `Suspicion.*` in `tests/unit/cluster`, and `ManyPeers.*` and `Turns.*` in `tests/unit/net`.
