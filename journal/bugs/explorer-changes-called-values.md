# A download had changes under the headings of values

**Found by** a model testing the explorer in a browser.

**How it showed.** -1 stood under "2017: People". A reading of that code also showed that changes were taken in doubles, so two totals past 2^53 differed by 0.

**Cause.** Only the toolbar said what the figures were.

**Fix.** Headings and charts' axes say it. Differences are exact.

**Cost.** None.

**Test.** `test_a_change_is_exact_and_is_called_one`, in tests/explorer/test_exact_figures.py.
