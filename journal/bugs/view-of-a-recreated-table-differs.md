# Open: a view of a fact table that was dropped and created again differs by gateway

**Found by** a model testing the fixes.

**How it shows.** An analyst has the view `total`, of `visits`. Drop `visits`, then create, load and grant it again. Replace one gateway's folder. The other gateway says that a table that the statement reads has been dropped, and the new one answers from the new table. So does a restored cluster.

**Cause,** from reading the code. `MakeStandIn` in `saved_copier.cc` finds a view's source by name, so a namesake passes for the dropped table.

**Test.** `test_a_view_of_a_recreated_table_is_the_same_on_a_new_gateway` in tests/cluster/test_rows_keep_their_origin.py is expected to fail.
