# Widening a column failed an open cursor

**Found by** a model testing drivers.

**How it showed.** The first `FETCH ALL` after `alter` failed with 42804, "attribute 1 of type t has wrong type".

**Cause.** A statement that has a fallback starts its executor again when it first runs. The scan's row then had the table's new types, and the plan the old ones.

**Fix.** A foreign scan gives its row the types that were planned.

**Cost.** None.

**Test.** `test_open_cursors_and_views_that_are_being_made_go_on` in `tests/cluster/test_widened_views.py`.
