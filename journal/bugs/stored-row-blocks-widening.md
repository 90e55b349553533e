# An analyst's stored row made a widened column unreadable

**Found by** trying a suspicion of the feature's author.

**How it showed.** After `CREATE TABLE t AS SELECT v FROM visits v`, widening an `integer` was committed, and the command failed a minute later. On that gateway, every user's statement that read the column failed with 40001 until `t` was dropped.

**Cause.** A stored row names the fact table's row type, and would be misread once a field's size had changed. So the gateway kept the old type, while the nodes had the new one.

**Fix.** `alter` first asks each live gateway, and refuses, naming the column, before it changes anything.

**Still open.** A gateway that is down isn't asked, and such a table may be made between the question and the commit. The gateway's log then names the column, and it recovers once that is dropped.
Reading the column through a checked cast to its old type would mend both.

**Test.** `test_views_widen_with_their_columns` in `tests/cluster/test_changing_columns.py`. `test_a_stored_row_on_a_dead_gateway_does_not_stop_its_readers` there is expected to fail.
