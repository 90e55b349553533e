# The explorer's pages give away a masked cohort's size

**Found by** a model testing the explorer in a browser.

**How it showed.** "A has masked, and B has 6,454 people", of 6,455. Steps showed 150 and then 149.

**Cause.** Each figure is a statement of its own, and the gateway masks only within one.

**Fix.** The page asks for the limit with its statements. It masks a step that is too near the last one shown, both sizes of a comparison if either is small or they differ by few people, and the dictionary's totals over a small member or a few missing values.

**Cost.** More statements for guests. A step that removes nobody is masked too, or that could be told from one that removes a few.

**Test.** `test_no_two_figures_of_a_page_differ_by_a_few_people`, in tests/explorer/test_rights.py.
