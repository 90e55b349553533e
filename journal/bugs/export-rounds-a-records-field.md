# An export rounded a record's field to its declared scale

**Found by** a model writing a test for the check of a declared precision.

**How it showed.** `SELECT n FROM unnest(ARRAY[ROW(1.25)]) t(n numeric(3,1))` was exported as `decimal(3,1)`, with no message.

**Cause.** PostgreSQL doesn't hold a record's fields to the precision and scale that a statement declares for them. The export checked only the precision.

**Fix.** A value with more places fails the export, as one with more digits does.

**Cost.** A look at each value's scale.

**Test.** `test_an_export_that_fails_leaves_what_was_there`, in `tests/cluster/test_extracts.py`.
