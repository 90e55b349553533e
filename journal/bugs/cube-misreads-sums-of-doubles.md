# A cube's filtered sum of doubles was wrong because of an excluded cell

**Found by** a model testing the core.

**How it showed.** `sum(p) WHERE site = 5` gave 109.683 or NULL for 110.091, if another cell had a NaN or a tiny value.

**Cause.** The tails of exact sums lie one after another. Reading only some cells gave them the first tails, and relied on bytes being left
over to notice. For some counts of cells, the unread tails passed for the NULL flags.

**Fix.** Exact sums are unpacked whole, and then gathered.

**Cost.** A filtered sum of doubles unpacks every cell of its cuboid.

**Test.** `test_a_cell_that_a_filter_excludes_leaves_a_cubes_sums_alone` in `tests/cluster/test_extreme_inputs.py`.
