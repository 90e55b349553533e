# Over a self-join, one side's keys were dropped

**Found by** a model testing the planner.

**How it showed.** "The next visit after each admission", as a self-join with `row_number() = 1`, gave 100 rows for 300 admissions. Keys of `DISTINCT` and `GROUP BY`, and sort keys, were lost in the same way.

**Cause.** Entity aggregates scan one side of a self-join, and only test the other. That side's columns were replaced by stand-ins, to be refused if the request read one.
But a stand-in counted as reading no scan, so a key that was one looked constant, and was dropped before anything could refuse it.

**Fix.** There are no stand-ins. A scan is known by its operator, and keeps that identity until the whole request has been checked.
`lower/reads.cc` is the one place that says what a value reads. A key is dropped only if it reads nothing under its operator, whether scanned or tested.
Each entity aggregate, and then the request, is refused if it reads any scan but its own. Only after that do all scans get one number.

**What failed on the way.** Nothing was tried in vain. Making the stand-ins count as varying would have mended this case, and left [the next](second-subquery-read-the-other-side.md).

**Cost.** Such statements run as steps, still on the nodes.

**Test.** `tests/cluster/test_composed_statements.py`: "the next visit after each", "a rank by the other side" and "DISTINCT by the other side".
