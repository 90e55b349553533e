# `EXISTS` missed a clock time that its zone skips

**Found by** reading each rewrite against its precondition.

**How it showed.** `EXISTS (... WHERE v.pid = o.pid AND v.clock > o.instant)` missed a fact at 02:50 on the night that the clocks go forward, if the participant had another at 03:10.

**Cause.** The test became one of the participant's greatest value. But 02:50 is taken as 03:50, so the greatest clock time isn't the latest instant.

**Fix.** A `timestamp` that is compared with a `timestamptz` gets no such rewrite.

**Cost.** The statement runs as steps.

**Test.** `tests/cluster/test_composed_statements.py`: `test_a_clock_time_that_a_zone_skips_is_compared_as_its_instant`.
