# A cube gave NULL for a sum of doubles when another cell held a NaN

**Found by** `test_extreme_inputs.py`. No release had it.

**How it showed.** With a filter that left that cell out, `sum` was NULL where a scan gave 981.016.

**Cause.** To merge by ranges, exact sums were read for the chosen cells only, and again for all if bytes were left over. But the skipped
cell's tail was then read as the flags for NULL, and at some numbers of cells that used up exactly the bytes.

**Fix.** A selection is refused if the column says that any cell has a tail, and the column is then read whole. No other stored state has a part of varying length.

**Test.** `LargeCuboidTest.ACellReadsTheSameWhicheverOtherHasATail` tries each number of cells up to 300. The facts of `test_cuboid_builds.py` have such doubles too.
