# `status` missed a disk that another program had filled

**Found by** a model testing the operator's tools.

**How it showed.** Scans failed for a full disk, while `status` listed no problem.

**Cause.** A disk was full if the node's own files took nine tenths of their sum with the free space. With next to no files that never holds.

**Fix.** A measured disk with under 1 MiB free is full too, as a log disk is.

**Cost.** None.

**Test.** `Status.ADiskThatOthersHaveFilledIsFull`, in `tests/unit/cli/status_report_test.cc`.
