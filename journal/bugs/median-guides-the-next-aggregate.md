# A median's guide narrowed the next aggregate

**Found by** a model testing queries.

**How it showed.** `count(DISTINCT pid), percentile_cont(0.5) WITHIN GROUP (ORDER BY bmi), count(DISTINCT code)` was right until a cuboid of people had been learned.
Then the `DISTINCT` aggregate or `mode` after the percentile lost values: 0 codes, where there are 299.

**Cause.** A guide tells a scan which of a percentile's values to keep, and names the aggregate by its position. With the cuboid, the counts of people are taken out of the scan, and the guides kept their old positions.

**Fix.** `query/cuboid/split.cc` moves each guide with its aggregate. The other places that renumber aggregates work on requests that have no guides yet, or clear them.

**Cost.** None.

**Test.** `tests/cluster/test_median_beside_people.py`.
