# Both builders of a cube fragment could be in one rack

**Found by** a model testing a thousand nodes.

**How it showed.** On 0.4.1, with 72 nodes listed rack by rack, pausing one rack made every part of a load read and send its files again.
Once cubes could be built again from the new runs, it cost only time: in one run each, the build took 31 s before this fix and 13 s after.

**Cause.** A district's merger, its reserve and the three holders of its file were neighbours by id. So was the node that is asked whether another is silent,
so a lost rack had nobody to confirm it. Reserve builders of slices ignored racks too.

**Fix.** All are chosen in other racks. A node is the reserve of at most two mergers, so that a small rack isn't swamped.

**Cost.** The reserves' pieces of cubes cross racks.

**Test.** `ChooserTest` in `tests/unit/cluster/chooser_test.cc`.
