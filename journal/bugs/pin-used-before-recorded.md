# A transaction lost its files after its gateway had lost the catalog for 12 s

**Found by** a model testing the core, and a model testing histories

**How it showed.** A version that the gateway took up during the cut was deleted 4 to 8 s after it was replaced.

**Cause.** The pin was only in the gateway's memory, and clean-up kept only the versions that a record listed.

**Fix.** A gateway's record is marked as such, and clean-up deletes nothing until each of those lists the latest version, or its
lease has ended.

**Cost.** Clean-up waits up to 20 s behind a dead gateway, and for as long as one reaches the catalog but can't read the latest
state.

**Test.** `tests/cluster/test_pins_without_catalog.py`
