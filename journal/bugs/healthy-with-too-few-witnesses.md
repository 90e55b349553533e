# `status` was healthy with too few witnesses

**Found by** a model testing the core.

**How it showed.** By reading, and not on a real cluster. A node that has refused a copy becomes a witness only 30 s later. So a cluster that had just grown to five could be healthy, and yet not outlast two failures.

**Cause.** `status` asked only whether a quorum of the sitting witnesses was up.

**Fix.** It also compares their number with what the controller would choose for that ring.

**Cost.** A cluster that has grown is healthy a little later.

**Test.** `Status.TooFewWitnessesAreAProblem`, in `tests/unit/cli/status_report_test.cc`.
