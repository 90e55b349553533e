# A restore skipped a column's rename, or ended on the older of two

**Found by** a model that made [the model of forked histories](../forked-histories.md) predict the columns' names.

| How it showed | Cause | Fix |
|---|---|---|
| A standby restored its own backup, and lost a rename that had reached it from its source | The manual keeps the old name for a later load. The code did for any later stamp, such as a retraction's, a release's or another table's | Only the table's own loads count |
| Two clusters had renamed one column, and it got the older name | The folder's changes were repeated before the cluster's | A rename gives way to a later change of its column |

Sorting all changes by their stamps would be simpler. But a shared view follows the changes that come after the last one that it saw, and would miss those put before that.

**Cost.** None.

**Test.** Seeds 3 and 4 of tests/cluster/test_forked_histories.py.
