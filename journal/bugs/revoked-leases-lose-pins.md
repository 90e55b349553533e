# Clean-up deleted pinned files after etcd revoked every lease

**Found by** a model testing retries.

**How it showed.** The disk of etcd's leader stalled for half a minute. Afterwards an open transaction failed, since its files were gone. So did backups and exports.

**Cause.** A stalled leader of etcd 3.4.16 revokes every lease when it goes on. A process noticed at its next renewal, up to 4 s later, and clean-up trusted one reading of the pins.

**Fix.** Clean-up reads the pins twice, 4 s apart, and keeps those whose record has vanished in between. A process checks its record every second, and takes a new lease at once. `node drain` and `node remove` wait for 4 s after they last saw a pin in their way.

**Cost.** A process that ends holds its files for one more round of clean-up. Each process with pins reads the catalog once a second, and not every ten.

**Test.** tests/cluster/test_revoked_pins.py. The simulator now has this fault, but 400 seeds without the second reading did not hit the window.
