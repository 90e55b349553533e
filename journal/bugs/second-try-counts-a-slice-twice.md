# A scan that started again could count a slice twice

**Found by** a model reading the node's scheduler, for the cause of [a crash](second-try-crashes-a-node.md).

**How it showed.** Only in a unit test, which counted 140 of 120 facts. It was not seen on a cluster.

**Cause.** A scan whose lanes run out of memory starts again in one lane. If another lane was just about to wait for a disk, nobody took its wait, and `ShardFetch::Reset`
cleared everything but that. In the second try the step scanned its slice, seemed to need the disk all the same, and was run again.

**Fix.** `Reset` makes a new fetch, so it can't forget a field.

**Cost.** None.

**Test.** `SecondTry.CountsOnceASliceThatWasAboutToWaitForItsDisk`, in tests/unit/node/query_jobs_test.cc.
