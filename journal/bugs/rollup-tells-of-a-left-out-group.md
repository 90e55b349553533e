# A total tells whether a small group was left out

**Found by** a model testing access.

**How it showed.** Under `--min-participants`, a cohort's `ROLLUP` over a large clinic and a clinic of one had a NULL total exactly if that one was in the cohort.

**Cause.** Totals are masked by windows over all groups, before the small ones are dropped.

**Open.** No fix has been tried. Such a total could always be masked.

**Test.** `test_a_total_does_not_tell_of_a_group_that_is_left_out`, in tests/cluster/test_open_bugs.py, expected to fail.
