# A change took a group that was left out for zero

**Found by** a model testing the explorer's fixes.

**How it showed.** For an analyst who is limited to aggregates, 50 people and then 9 showed as -100%.

**Cause.** An absent cell of a count was always zero, though under a cohort small groups are absent too.

**Fix.** Such a change is masked.

**Cost.** A true zero is masked there too.

**Test.** `test_a_group_that_is_left_out_is_not_taken_for_none`, in tests/explorer/test_exact_figures.py.
