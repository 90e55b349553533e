# "Change from previous" skipped absent periods

**Found by** a model reading the explorer.

**How it showed.** With no facts in 2018, 2019 showed its change from 2017.

**Cause.** The previous member was whichever came before in the answer.

**Fix.** A period of a calendar has a change only from the one straight before. The absent one isn't taken for 0, since a filter or a mask may have removed it. A date may stand for a week or a month, so the least step in the view is taken as one.

**Cost.** More blank cells.

**Test.** `test_a_change_does_not_skip_a_period`, in tests/explorer/test_exact_figures.py.
