# With one of three large racks down, nothing committed for ten minutes

**Found by** a model testing nights under faults.

**How it showed.** With 36 nodes in three racks and one rack killed, a load repeated "can't store a file on three nodes" until the rack left the ring.

**Cause.** Substitutes were ranked by their distance from the other two holders, so every node of the lost rack came before any live one.
A writer gave up after twelve failures, and the next try began with the same twelve. Twelve full or unstarted nodes did the same.

**Fix.** A substitute is probed before it is sent anything, in rounds that double from three nodes. Three silent nodes put the rest of their rack last.
The state's homes are chosen by the same code. [The decision](../choosing-nodes.md) has the options.

**Cost.** A round trip for each substitute. While three nodes of a rack are silent, a substitute may share a rack with another holder, until repair moves it.

**Test.** `LostRackTest` and `SubstitutesTest` in `tests/unit/node/files_test.cc`.
