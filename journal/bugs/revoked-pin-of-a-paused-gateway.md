# Clean-up deleted the files of a gateway that was paused as etcd revoked every lease

**Found by** a model testing the core.

**How it showed.** A transaction failed with 08006 after a pause of 10 s, where 20 s are promised.

**Cause.** A vanished pin was kept for one round, of 4 s. A controller that is new to office waits 20 s, but one that was elected again remembered its earlier rounds, and didn't.

**Fix.** The controller's own lease is among those revoked. So clean-up waits 20 s whenever it has lost its office, and checks that it still has that after reading the pins.
Keeping every vanished pin for 20 s would delay the purge after each command.

**Cost.** One pause of 20 s in clean-up for each such election.

**Test.** The second case in tests/cluster/test_revoked_pins.py.
