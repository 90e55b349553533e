# The labels of a replaced batch count towards a level's limit

**Found by** reading the source, after `test_the_labels_of_a_retracted_batch_no_longer_count` failed under [marks](../mark-then-purge.md).

**How it shows.** `load --replace` is refused if the old and the new batch together pass 16,777,216 values in a level. So is a load with `--part` before an earlier removal is purged.
`max` of a level with 13 million retracted labels was seen to fail with 54000 for 7 s, until the purge. 0.3.1 answered it.
Nothing is lost. Retracting, waiting for `purged` and then loading works.

**Cause.** Labels now leave with the purge, and the replacement's own commit used to take them out.

**Fix.** Each row that is marked, or is being replaced, may have the last use of a label. So a load may take a level past its limit by that many, up to twice the limit. If the labels were
shared, the level stays a little over, and takes no new ones.

A query's own limits went on counting them. Now, if a table has removed rows and a level has over 2 million labels, a statement that needs a rank or a function's value for each label
first asks which labels some fact still has, as it does under a policy.

**Cost.** That scan, once for each session and version. It is repeated in vain where over 10 million are in use.

**Test.** `test_a_replaced_batchs_labels_no_longer_count` and `test_retracted_labels_do_not_count_before_their_purge` in `tests/cluster/test_extreme_tables.py`.
