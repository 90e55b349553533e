# A cursor went on under a colleague's row security for a group that the reader had left

**Found by** a model testing rights, as a lead.

**How it showed.** An analyst's table had `CREATE POLICY ... TO team`. After `group leave`, an open cursor still fetched its rows.

**Cause.** PostgreSQL chooses such policies as it rewrites the query, and each fetch checked only grants.

**Fix.** A portal records the reader's roles for each table with row security, and a fetch fails with 42501 if they have changed. So does a statement
that learns of the change as it starts.

**Cost.** Joining a group ends such a cursor too.

**Test.** `test_a_cursor_does_not_outlast_a_colleagues_row_security` in tests/cluster/test_leavers_view.py.
