# Building a cuboid got nodes killed for memory

**Found by** a run on 400 machines.

**How it showed.** During `optimize`, two nodes with a limit of 1,991 MiB reached 3.8 GB, and no cuboid was left.

**Cause.** A merge reserved six times its inputs' packed bytes, and then unpacked all their keys at once, at nine bytes each. Nothing stopped a
cuboid that was larger than its estimate either. Each alone takes 0.3.1 past that limit. The run's own data was not available.

**Fix.** [A merge by ranges of keys, limits on size, and rounds](../cuboid-builds.md).

**Test.** `test_merging_a_large_cuboid_stays_within_memory` and `test_a_cuboid_far_past_its_estimate_is_given_up_once`.
