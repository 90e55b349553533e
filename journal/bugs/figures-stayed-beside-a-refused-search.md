# Figures stayed beside a refused search

**Found by** a model testing the explorer.

**How it showed.** After `revoke`, a search failed, and the pivot kept what it had read.

**Cause.** `find_members` fails with 42P01, which the page didn't take for a refusal.

**Fix.** It does now.

**Cost.** None.

**Test.** `test_a_refused_search_takes_the_pivots_figures_too` in tests/explorer/test_fresh_figures.py.
