# A load sent its facts twice because builders were slow

**Found by** a model [timing a load in 400 parts](../load-budget.md) on four cores.

**How it showed.** The crowd of parts starved the nodes. A slice's last builder was given up as slow, and all 400 parts read and sent their files again. The facts were loaded once.

**Cause.** A verdict of slowness failed a node's requests whether or not another builder had the rows. Each part also decided alone, so two parts could each drop another of a slice's two builders, and leave neither with all the rows.

**Fix.** Part 1 decides for all parts which builders are dropped, and keeps one that is only slow if it is a slice's last. A build whose reserves have all failed returns to those that were only slow.

**What is no bug.** On 400 machines, a builder stopped answering while its neighbour was paused, and all parts fed again. Both staged copies of some rows were then out of reach.
They aren't confirmed, and can be read again, so the load goes on without waiting for either node. A third staged copy would add half to every load's traffic.

**Cost.** A load waits for a slow builder whose partner is gone. One new message between parts.

**Test.** `AFeedWaitsForASlowBuilderThatIsTheLast`, `PartsDoNotEachDropAnotherOfTwoSlowBuilders` and `ABuildReturnsToASlowBuilderThatIsTheLast`, in tests/unit/node/build_test.cc. The load in 400 parts was not repeated.
