# While a batch loaded, statements that fitted failed with 53200

**Found by** a model testing at size.

**How it showed.** 5 of 19 statements failed during a load, on nodes whose open slices had their half.

**Cause.** A work that found no other to stop was refused for good, although the memory was a build's.

**Fix.** [Caches give way](idle-caches-refuse-statements.md) first. If a build is running, the refusal says so. The gateway tries its
smaller plans as before, and then waits and starts again.

Among 13,000 ruinous statements on nodes of 128 MiB, one was still refused so with no load. Messages and small works can hold the memory
too, so such a request is now tried eight times.

Eight were too few for a model testing exchanges: on 12 nodes of 256 MiB, joins whose requests carry look-up tables waited over a minute and were then refused. That recurred in 2 of 221 statements.
A node now counts its long requests, and a refusal while it holds another is one that waiting mends, [for up to five minutes](waits-for-exchanges-and-memory-had-no-bound.md). The next run had none in 208,
which is too few to prove that cause. An exchange also reworded such a refusal, by reading, so that it was never tried again. That has no test.

**Cost.** A long request that can never fit beside its own copies is refused after those five minutes.

**Test.** `ARefusalIsPassingOnlyWhileABuildHasTheMemory`, `ARefusalIsPassingWhileAnotherLongRequestIsHeld`, and `tests/unit/gateway/large_statements_test.cc`.
