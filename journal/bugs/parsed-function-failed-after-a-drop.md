# A `BEGIN ATOMIC` function of `SELECT *` failed after a column was dropped

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** Views on it failed with 42P13, whichever column was read.

**Cause.** Its stored body still gave the column, which its row type had lost.

**Fix.** The column is taken out of the body, if that gave the table's columns in their order and doesn't sort or group by it. In any other body the rest would shift.

**Cost.** None.

**Test.** `test_a_parsed_function_of_all_columns_outlasts_the_drop_of_one` in tests/cluster/test_widened_views.py.
