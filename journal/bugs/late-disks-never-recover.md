# A cluster whose witnesses started before their disks were mounted stayed down

**Found by** a model testing the core.

**How it showed.** Three minutes after the disks came, `status` still said that all five witnesses had empty disks, and offered `recover`.

**Cause.** The record was read only in the witness's constructor.

**Fix.** It is read again before each attempt to catch up, and twice a second afterwards. A later root or another history on a disk that returns is heard like any
member's. `status` and `recover` name unread witnesses apart from empty ones. Each change of what the disks say changes the witness's stamp, as a restart
does, so a disk quorum is still of one moment.

**Cost.** A listing of each disk's top folder around each read of the record.

**Test.** `test_a_cluster_whose_disks_come_late_goes_on_when_they_do`, and `WitnessSimulation.AnyNumberOfDisksMayComeLate`.
