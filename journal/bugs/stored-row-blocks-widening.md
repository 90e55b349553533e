# An analyst's stored row made a widened column unreadable

**Found by** trying a suspicion of the feature's author.

**How it showed.** After `CREATE TABLE t AS SELECT v FROM visits v`, widening an `integer` was committed, and the command failed a minute later. On that gateway, every user's statement that read the column failed with 40001 until `t` was dropped.

**Cause.** A stored row names the fact table's row type, and would be misread once a field's size had changed. So the gateway kept the old type, while the nodes had the new one.

**Fix.** `alter` first asks each live gateway, and refuses, naming the column, before it changes anything.

A gateway that is down isn't asked, and such a table may be made between the question and the commit. That gateway now hands the old row type to an empty table with the old columns, and gives the fact table a new one.
The stored rows stay readable. Whole rows of the fact table can no longer be added to that column, or passed to a function that was declared with the old type. A view's row type is treated alike.

**Not chosen.** Reading the column through a cast to its old type would have left that gateway failing on large values, and dividing sums otherwise than the rest.

**Test.** `test_views_keep_their_types_when_columns_widen` and `test_a_stored_row_on_a_dead_gateway_does_not_stop_its_readers` in `tests/cluster/test_changing_columns.py`.
