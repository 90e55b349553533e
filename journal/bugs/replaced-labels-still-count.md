# The labels of a replaced batch count towards a level's limit

**Found by** reading the source, after `test_the_labels_of_a_retracted_batch_no_longer_count` failed under [marks](../mark-then-purge.md).

**How it shows.** `load --replace` is refused if the old and the new batch together pass 16,777,216 values in a level. So is a load with `--part` before an earlier removal is purged.
`max` of a level with 13 million retracted labels was seen to fail with 54000 for 7 s, until the purge. 0.3.1 answered it.
Nothing is lost. Retracting, waiting for `purged` and then loading works.

**Cause.** Labels now leave with the purge, and the replacement's own commit used to take them out.

**Fix.** Each row that is marked, or is being replaced, may have the last use of a label. So a load may take a level past its limit by that many, up to twice the limit. If the labels were
shared, the level stays a little over, and takes no new ones.

**Still open.** A query's own limits count the removed labels until the purge, and those of rows that a release keeps.

**Test.** `test_a_replaced_batchs_labels_no_longer_count` in `tests/cluster/test_extreme_tables.py`. `test_retracted_labels_do_not_count_before_their_purge` there is expected to fail.
