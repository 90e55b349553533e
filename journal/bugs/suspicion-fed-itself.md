# Suspicion of nodes fed itself, until nearly all statements failed

**Found by** a model testing a thousand nodes, in 0.4.1.

**How it showed.** While a rack was paused, one exchange made every live node dial every paused one. Under a crowd, healthy nodes were then called silent too, and statements failed with 08006.

**Cause.** Nodes took, probed and passed on rumours of any node. Handshakes delayed the probes of the others.

**Fix and cost.** [The decision](../suspicion.md) has both.

**Tests.** `Suspicion.*`, `ManyPeers.AClientThatHasLeftGetsNoHandshake` and `Turns.*`.
