# A purge on nearly full disks never ended if a release had a frozen copy

**Found by** a model testing the operator's tools

**How it showed.** The rounds used up all the room, and then logged that no slice fitted.

**Cause.** A round was assumed to free its old runs, which the other table still held.

**Fix.** A table and its frozen copies finish the slices that one has begun before any begins others, and a round leaves room for
each of them.

**Cost.** Such a purge takes more, and smaller, rounds.

**Since then** [releases share the table's runs](../releases.md), and that code is gone.

**Test.** `tests/cluster/test_retraction_beside_release.py`
