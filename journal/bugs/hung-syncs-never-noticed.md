# A disk whose syncs hung, while its reads worked, was never given up

**Found by** a model testing the fixes for hung disks.

**How it showed.** With `fsync` stuck on one disk, batches stayed under three copies and a purge never ended, for the 210 s that were watched. `status` named no disk.

**Cause.** A disk was given up only if its keeper's own round was late. That round only lists and reads.

**Fix.** A disk is also given up once one read, write or clean-up has waited for it for a minute. It stays out of use until it syncs a probe.

**Cost.** A disk so slow that one file takes a minute is given up too, and that write goes elsewhere.

**Test.** `DiskKeeperTest.ADiskWhoseSyncsHangIsOutOfUseUntilTheyReturn`.
