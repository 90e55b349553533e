# Open cursors and prepared statements went on reading what a group had given

**Found by** a model testing rights.

**How it showed.** After `group leave`, a prepared statement still read a shared table, new rows included. Cursors on it, and on a colleague's view, went on too.

**Cause.** Only fact tables were checked again, and only by statements that read facts.

**Fix.** Every statement that names a view or a table, other than PostgreSQL's catalogs and temporary ones, catches up with the cluster's rights and is
checked against them, as it starts and at each fetch. `COPY` of a table does the same.

**Cost.** Such a statement by an analyst asks the witnesses, at most twice a second in a session.

**Test.** `test_no_way_to_what_a_group_gave_outlasts_leaving_it` in `tests/cluster/test_lost_rights.py`.
