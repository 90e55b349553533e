# Keeping releases apart

**Problem.** Up to 0.2.0, members of two releases worked together during an upgrade, and each change of a message had its own
fallback. Protobuf skips a field that it doesn't know, and 0.3.0 added several that can't be skipped: a cuboid's screen, a
root's lineage, a table's pending erasure. It also changed the witnesses' quorums, whose proof assumes that all follow one rule.
This was found by reading the changes. No wrong answer from a mixed cluster was ever produced.

| Option | Verdict |
|---|---|
| A rolling upgrade, with new features off until every member is new | Each feature would keep its predecessor, including witness rules that [can lose a batch](witnesses.md#quorum-intersection), and the change of quorums would need a proof of its own |
| Raise the version in each frame's header | One byte, and 0.2.0 already checks it. But the server only closes the connection, so the client can't tell that from a crash |
| A first frame of greeting | A round trip more, and 0.2.0 would close on it too |
| ALPN, with a fatal alert if none matches | The client would hear of it from a peer that hadn't yet shown a certificate |
| ALPN, checked by both ends after the handshake | Chosen. It adds no round trip, and 0.2.0 is recognised by choosing no protocol |

Only the last was built. The price is a whole stop for this upgrade.

**Why a mixed cluster is safe.** A refused peer fails requests as an unreachable one does, so two releases are the two sides of a
partition. Both still reach the catalog, but no command or controller writes there before it has heard the witnesses. New witnesses have all
just restarted, so they serve only once five have, or all in a smaller cluster, and by then the old ones have no quorum. The one way round
that is `shellcube recover`, which `status` would have advised, since the other side looks dead. So `recover` refuses while it
finds a member of another release, and `status` then reports nothing else.

**Going back.** 0.2.0 would open a new root, skip its lineage, and commit the next without one. Roots and states are therefore always
written in a format that it refuses. Before, only a state with a pending erasure was.

`test_upgrade.py` replaces 0.2.0's members a few at a time, with a batch committed on the old side midway. Each gateway gave the right totals or an error.
I expected a new node among old ones to say that it doesn't serve. Its health check passes, so only a gateway's `wait` shows the mixture.
