# A total tells whether a small group was left out

**Found by** a model testing access.

**How it showed.** Under `--min-participants`, a cohort's `ROLLUP` over a large clinic and a clinic of one had a NULL total exactly if that one was in the cohort.

**Cause.** Totals are masked by windows over all groups, before the small ones are dropped.

**Fix.** A cohort's totals are shown only if every group that the conditions on levels allow has enough participants. An empty group then masks them as a small one does. Masking them always was simpler, but would have cost a cohort by sex its total.

**Cost.** A second scan, for the keys alone. Fewer totals are shown, and `compare` leaves out a level where it used to show a 0.

**Test.** `test_a_total_does_not_tell_whether_a_small_group_is_in_a_cohort`, in tests/cluster/test_small_counts.py.
