# The labels of a replaced batch count towards a level's limit

**Open.**

**Found by** reading the source, after `test_the_labels_of_a_retracted_batch_no_longer_count` failed under [marks](../mark-then-purge.md).

**How it shows.** `load --replace` is refused if the old and the new batch together pass 16,777,216 values in a level. So is a load with `--part` before an earlier removal is purged.
`max` of a level with 13 million retracted labels was seen to fail with 54000 for 7 s, until the purge. 0.3.1 answered it.
Nothing is lost. Retracting, waiting for `purged` and then loading works.

**Cause.** Labels now leave with the purge, and the replacement's own commit used to take them out.

**Fix.** None yet. The load could count only the labels that unmarked rows use, if gateways' images can take more than the limit for a while.

**Test.** `test_a_replaced_batchs_labels_no_longer_count` in `tests/cluster/test_extreme_tables.py`, which is expected to fail.
