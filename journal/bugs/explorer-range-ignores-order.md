# A range of bands went by the alphabet

**Found by** a model reading the explorer.

**How it showed.** "From soon" left out `immediate`, which the page lists after it.

**Cause.** The range became `>=` on the text.

**Fix.** It becomes a list of the members in the dictionary's order. Members that the order leaves out come last, as on the page. The first fix dropped those from an open range, which a model testing it found.

**Cost.** None.

**Test.** `test_a_range_of_bands_follows_their_order`, in tests/explorer/test_exact_figures.py.
