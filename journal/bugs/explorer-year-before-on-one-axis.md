# The change on the year moved only one axis

**Found by** a model testing the explorer in a browser.

**How it showed.** With months on rows and years on columns, it gave a blank for +20.3%, and -100.0% in the next year. With one year kept, the grid was blank with no reason.

**Cause.** One side was taken to have all the calendar's levels.

**Fix.** Both go back a year. If no figure has an earlier period, the page says so.

**Cost.** None.

**Test.** `test_both_axes_go_back_a_year` and `test_a_change_from_nothing_is_explained`, in tests/explorer/test_exact_figures.py.
