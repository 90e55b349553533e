# A copy that kept the catalog's addresses dropped the original's table

**Found by** a model reading this journal's open ends.

**How it showed.** With four of five addresses kept, `drop` in the copy's folder exited 0, and the original's table was gone.

**Cause.** Only the catalog's addresses told them apart, and one may differ so that a member can move.

**Fix.** A command also looks at the nodes. If its file gives every one another address, while a witness runs at the stored address and not at the file's, it changes nothing.

**Cost.** A file from before every node moved is refused too. Members are not checked, since theirs may be that old. A folder that names the original's catalog and any of its nodes is the original's: no byte tells it from an operator's copy after a move.

**Test.** tests/cluster/test_copied_cluster.py: `test_a_copy_that_keeps_the_catalogs_addresses_changes_nothing`.
