# A widened view with `GROUPING()` could not be shared again

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** `share` refused 10 of 55 such views, whose text was no longer valid.

**Cause.** A key was cast back to `integer` where the view needed that, but its copy inside `GROUPING()` was not.

**Fix.** Those arguments are copied from the keys.

**Not done.** One of the ten is still refused, though it answers: `(SELECT GROUPING(y::integer))`. In a subquery, PostgreSQL takes only a bare column there.

**Cost.** None.

**Test.** `test_a_view_with_grouping_can_be_shared_again` in tests/cluster/test_widened_views.py.
