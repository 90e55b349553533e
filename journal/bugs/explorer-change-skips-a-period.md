# "Change from previous" skipped absent periods

**Found by** a model reading the explorer.

**How it showed.** With no facts in 2018, 2019 showed its change from 2017.

**Cause.** The previous member was whichever came before in the answer.

**Fix.** A period of a calendar has a change only from the one straight before. The absent one isn't taken for 0, since a filter or a mask may have removed it. A date may stand for a week or a month, so the least step in the view is taken as one.

**What that left.** A model testing it found single days taken for weeks, because two were seven days apart. Dates now stand for periods only if all are whole steps of weeks apart, or have the same place in their months, and the level's name doesn't end in `day`.

**Cost.** More blank cells.

**Test.** `test_a_change_does_not_skip_a_period`, in tests/explorer/test_exact_figures.py. `test_dates_stand_for_periods_only_if_all_fit`, in test_ranks_and_periods.py.
