# The explorer rounded some to none, and most to all

**Found by** a model testing the explorer in a browser.

**How it showed.** 40 missing of 100,000 were "0.0%", and 40 present "100.0% missing".

**Cause.** Every percentage had one decimal.

**Fix.** It gets as many as keep it from 0 and 100, in workbooks too, up to 15. The first fix had no bound, and a model testing it blanked the page with a share of 1e-120. The dictionary's download of measures now has that share.

**Cost.** None.

**Test.** `test_some_is_not_shown_as_none_nor_most_as_all`, in tests/explorer/test_exact_figures.py.
