# The search showed ten of 164 matches, in silence

**Found by** a model testing the explorer in a browser.

**How it showed.** A compound of 5,019 people was not among them.

**Cause.** The gateway ranks by how the text matches, and the page asked for ten.

**Fix.** The page asks for 256, puts whole matches and then the largest first, and says if there may be more.

**Cost.** A search takes up to eight scans, where it took one.

**Test.** `test_a_search_gives_the_largest_and_says_if_there_are_more`, in tests/explorer/test_exact_figures.py.
