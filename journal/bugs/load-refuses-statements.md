# While a batch loaded, statements that fitted failed with 53200

**Found by** a model testing at size.

**How it showed.** 5 of 19 statements failed during a load, on nodes whose open slices had their half.

**Cause.** A work that found no other to stop was refused for good, although the memory was a build's.

**Fix.** [Caches give way](idle-caches-refuse-statements.md) first. If a build is running, the refusal says so. The gateway tries its
smaller plans as before, and then waits and starts again.

Among 13,000 ruinous statements on nodes of 128 MiB, one was still refused so with no load. Messages and small works can hold the memory
too, so such a request is now tried eight times.

**Test.** `ARefusalIsPassingOnlyWhileABuildHasTheMemory`, and `tests/unit/gateway/large_statements_test.cc`.
