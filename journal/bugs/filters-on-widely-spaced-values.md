# Filters took every row for NULL, if a measure's values spanned most of 64 bits

**Found by** a model testing the core.

**How it showed.** A `bigint` had NULL, 0 and the sentinels ±9223372036854775807. `WHERE n IS NULL` counted every row, and `WHERE n > 0` none. With 256 even steps over the range, the counts were wrong in part.

**Cause.** Evenly spaced values are stored as small elements, with NULL's a step below the least. `RunFilter::BindMeasure` divided the greatest value's distance from that place, which had wrapped.

**Fix.** It measures from the least value. The other readers of a measure's base only add to it, where wrapping is harmless, and the test tries them too.

**Cost.** One division for each run and filter.

**Test.** `tests/cluster/test_extreme_measures.py`. Three of its seven columns failed without the fix.
