# A running node wiped another owner's disk that appeared at its path

**Found by** a model testing the core.

**How it showed.** Within five seconds of the swap, all the other cluster's files were deleted and its record overwritten.

**Cause.** The owner's mark was read only when a disk came into use.

**Fix.** It is read at each check, before and after each write of a file or a record, and after each listing that clean-up or the inventory acts on. A disk that has lost its marks goes out of use, and is then
claimed as at a start. One that was too full for them is marked later. A record of a mount that can't be read no longer counts as none.

**Cost.** Two listings of a folder of five names for each file written. A swap between a check and a write was [mended later](disk-swapped-within-a-write.md).

**Test.** `test_another_clusters_disk_that_appears_under_a_running_node_is_not_touched`.
