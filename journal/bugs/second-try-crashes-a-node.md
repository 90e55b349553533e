# A node that was short of memory ended with "Broken promise"

**Found by** a model making the expected failures strict.

**How it showed.** In one run of test_small_nodes.py, a node of 64 MiB aborted with `std::future_error`. The test's mark had accepted any failure.

**Cause.** The log had no stack, so this is from reading. A scan that starts again in one lane kept its serial number. So a read that its first try had asked for could resume
a step of the second, which then blocked on a read that was still queued. If the request was cancelled meanwhile, as a hedge's loser is, the disk's queue dropped that read, and the step's future threw.

The first guess was a build's write that a stopping node drops, but this node was not stopping.

**Fix.** The second try has a serial number of its own.

**Cost.** None.

**Test.** `SecondTry.IsNotResumedByWhatTheFirstWaitedFor`, in tests/unit/node/query_jobs_test.cc, shows the early resumption. The abort itself was seen only once.
