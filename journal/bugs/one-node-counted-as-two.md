# A node at a dead node's address counted as two copies

**Found by** a model testing the core, and one testing the operator's tools.

**How it showed.** After an address passed to another node, a load was acknowledged with two real copies of some files. Losing
those two nodes lost the batch.

**Cause.** All nodes share a certificate, and no request said which node it was for.

**Fix.** A client names the member's id in the TLS handshake, by SNI, and any other member refuses. That covers files, witnesses'
votes, scans and clean-up orders at once.

**What failed on the way.** The second test that found it went on to move the node back while the cluster was stopped, and so ran into
[changed addresses](changed-addresses.md). It now counts the copies on the disks.

**Cost.** None in speed. It is part of protocol 3.

**Test.** tests/cluster/test_misdirected_address.py.
