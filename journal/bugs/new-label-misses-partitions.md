# Open: a new label on a partitioned column misses its partitions

**Found by** a model testing the fixes.

**How it shows.** Partition `t (n bigint, k int)` by `k`, label `t.n` with `visits`, insert 6, 7 and 8, and label it `no ids`. `withdraw --table visits 7` exits 0 and deletes row 7. With the labels in the other order, 7 stays, with no note. It stays too if the table has two levels of partitions, and the top is first labelled `visits` once it is filled. Labelling the partitions themselves avoids all three.

**Cause,** from reading the code. Each partition stores the label that it once inherited. `CheckLabel` calls `SettleDoubt`, which changes only doubted partitions, and `ImpliedLabel` in `id_columns.cc` reads only the direct parent's stored label.

**Test.** `test_a_new_label_reaches_partitions` in tests/cluster/test_rows_keep_their_origin.py is expected to fail.
