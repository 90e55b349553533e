# A widened view with `GROUPING()` could not be shared again

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** `share` refused 10 of 55 such views, whose text was no longer valid.

**Cause.** A key was cast back to `integer` where the view needed that, but its copy inside `GROUPING()` was not.

**Fix.** Those arguments are copied from the keys.

**What that left.** One of the ten was still refused: `(SELECT GROUPING(y::integer))`. A subquery can name only a key that is a bare column. So the shared text now groups by the column as well, wherever it groups by the cast. That changes no group, and a value that doesn't fit still fails.

**Rejected.** Parsing the text with the column's old type, which would have an analyst's transaction write the fact table's catalog rows.

**Not done.** The same for a key that is cast back to a `numeric`'s precision. That cast may round, so the column could split a group.

**Cost.** None.

**Test.** `test_a_view_with_grouping_can_be_shared_again` in tests/cluster/test_widened_views.py.
