# Open slices left an idle node no memory for small statements

**Found by** a model testing at size.

**How it showed.** Idle nodes held 761 of 1,024 MiB, and a count by 400 groups failed with 53200 until they restarted.

**Cause.** A slice was charged for its vectors' sizes, and held up to twice that. No cache gave way to a statement.

**Fix.** The vectors are shrunk. Where stopping works can't make room, the node closes its least recently used slices, and then drops its
participant sets.

**Cost.** On a node that is short of memory, later scans open those slices again.

**Test.** `CachesGiveWayToAWorkThatIsAlone`, and `AnOpenSliceIsChargedForAllThatItHolds` and `TheLeastRecentlyUsedShardsAreClosedFirst` in
`tests/unit/node/query_parcels_test.cc`.
