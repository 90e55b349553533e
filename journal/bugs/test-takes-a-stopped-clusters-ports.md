# One test's cluster took the ports of another's

**Found by** CI, in `test_everything_survives_the_upgrade[0.3.1]`. The same commit had passed a whole run before.

**How it showed.** After six seconds down, `up` failed: a catalog member's port was in use, by something with another cluster's certificate.

**Cause.** `up` draws a run of ports that are free at that moment, and locks them only until it exits. Eighteen tests make clusters at once, and any that stops a member can lose its ports. The first guess was an outgoing connection's port, but those lie above the range.

**Fix.** The harness holds `up`'s own locks for as long as a cluster exists. Every release honours them, so this covers the clusters that earlier programs make. A network for each worker would not have parted two clusters of one test.

The product is unchanged. No process of a stopped cluster is there to hold a lock, two local clusters overlap about once in 300 times, and `up` then names the port, which `cluster.toml` sets.

**Cost.** None.

**Test.** `tests/tools/test_held_ports.py`.
