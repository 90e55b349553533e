# `avg` of intervals answered where PostgreSQL fails

**Found by** a model reading the manual. Only 0.4.0 has it.

**How it showed.** Where the sum passed an interval's range, `avg` gave a mean and not 22008. That mean took a month for 30 days, and had only days and hours.

**Cause.** It was meant as a kindness to tables of over 200 million stays. But the same statement failed whenever PostgreSQL computed it, as in a window.

**Fix.** It fails, and the hint names `extract(epoch FROM ...)`, whose mean has no such limit.

**Cost.** Statements that relied on it must be rewritten so.

**Test.** `test_a_mean_fails_where_the_sum_of_its_intervals_does` in `tests/cluster/test_timestamps.py`.
