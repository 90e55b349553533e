# Once a cluster had been recovered, a column renamed in SQL lost its views

**Found by** a model testing the fix for [the columns that `recover` left](recover-left-old-columns.md).

**How it showed.** Long after `recover`, the administrator renamed a fact table's column. The next `create` dropped the views on it.

**Cause.** A column whose name the schema lacks was taken for one of the lost versions.

**Fix.** A column is known by [its option](recover-left-columns-in-old-order.md), which a rename leaves alone.

**Cost.** None. A column that was renamed under an earlier release has no option, and is [hidden, which drops no view](gateway-dropped-analysts-views.md).

**Test.** `test_a_column_that_was_renamed_in_sql_costs_no_view` in tests/cluster/test_recovered_schemas.py.
