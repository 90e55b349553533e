# Idle connections kept their buffers

**Found by** a model testing a thousand nodes, in 0.4.1.

**How it showed.** With about 1,900 idle connections, a node held 498 MB of its 518 MiB, and had no cache. In a unit test, a connection that had carried 1 MiB each way kept 1.15 MB at its two ends.
The finder's script, which sends a long list of ids, no longer shows it, since such lists now travel in chunks.

**Cause.** The buffers for reading and sending, and OpenSSL's two memory buffers, only ever grew.

**Fix.** A connection reads 4 KiB by itself, and the rest into its thread's one buffer. OpenSSL reads from that and writes into the message to be sent, which is freed once it has left. That also saves a copy each way.

**Left.** Each end still holds about 40 kB. By a heap profile, 35 of them are OpenSSL's: two record layers, the connection's structure, the peer's certificate, and the keys of the post-quantum exchange. Dropping that exchange would save 7, and was not done.

**Cost.** A read of over 4 KiB takes one or two more system calls, and each packet an allocation.

**Test.** `ManyPeers.AnIdleConnectionKeepsNothingOfItsLongMessages`.
