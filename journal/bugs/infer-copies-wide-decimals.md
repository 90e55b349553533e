# `infer` gave `decimal(38,18)` a type that can't hold its values

**Found by** a model testing with public files.

**How it showed.** Shellcube's own export of a sum could not be loaded with the inferred schema.

**Cause.** The declared type was copied without a look at the values.

**Fix.** The profile keeps the digits that the values need. The declared type stands if it can store them. Otherwise the scale is
narrowed, or the column is a double, with a comment.

**Cost.** None.

**Test.** `test_infer_gives_wide_decimals_a_type_that_loads`, in tests/cluster/test_files_as_written.py.
