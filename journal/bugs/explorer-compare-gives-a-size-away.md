# The explorer's pages give away a masked cohort's size

**Found by** a model testing the explorer in a browser.

**How it showed.** "A has masked, and B has 6,454 people", of 6,455. Steps showed 150 and then 149.

**Cause.** Each figure is a statement of its own, and the gateway masks only within one.

**Open.** No fix has been tried. The page would have to mask a figure whose difference from another is small.

**Test.** `test_everyone_else_does_not_give_a_small_cohorts_size_away`, in tests/explorer/test_open_bugs.py, expected to fail.
