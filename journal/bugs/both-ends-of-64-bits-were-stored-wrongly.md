# A measure with NULL and both ends of 64 bits was stored wrongly

**Found by** a model testing [the fix of such measures' filters](filters-on-widely-spaced-values.md).

**How it showed.** A load of -9223372036854775808, -3074457345618258603, 9223372036854775807 and NULL exited 0, and the first two came back as other values.

**Cause.** With both ends and NULL, `ChooseScale` stores the values themselves. It had by then set their common step, if that was over 2^32, and the writer divided by it.

**Fix.** The step is then 1. Runs that were written wrongly stay so, and their batches must be loaded again.

**Cost.** None.

**Test.** The column `ends_in_steps` of `tests/cluster/test_extreme_measures.py`.
