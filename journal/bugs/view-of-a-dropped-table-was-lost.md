# A new gateway or a restore lost a materialized view of a dropped table

**Found by** a model testing the operator's tools. No release had it.

**How it showed.** An analyst's materialized view kept its rows when its fact table was dropped. After a restore, or on a gateway whose folder was deleted, it gave 42P01.

**Cause.** The view's text names the table, and the gateway made a stand-in for it only if a table of that name was there.

**Fix.** If the state has no such table, the stand-in has the recorded columns and an id that no table has. It is then as the dropped table is on the other gateways: whatever reads it gives 42P01.

**Cost.** A plain view on it no longer comes to life on that gateway when a table of the name is made. It didn't on the others.

**Test.** `test_a_materialized_view_outlasts_its_fact_table` in tests/cluster/test_saved_copies.py.
