# Changes and clean-up stop once a prefix of the catalog passes 4 MiB

**Found by** a model that reviewed 0.4.0, by reading.

**How it showed.** With 5 MiB of staging records, no change began. With as many of pins, nothing was cleaned up or purged. It takes thousands of open changes or pinned versions, so the test pads a few.

**Cause.** Each prefix was read in one answer, and the JSON gateway of the bundled etcd 3.4.16 passes on 4 MiB at most.

**Fix.** The client of etcd now repeats such a read in pages, all at the revision at which the guards held. It fails if an election comes between them, since a catalog can go back then. Nothing watches keys.

**Cost.** None for a read that fits.

**Test.** tests/cluster/test_large_catalog.py.
