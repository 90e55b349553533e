# A function's results landed in the wrong columns

**Found by** a model testing views and the explorer.

**How it showed.** A function that returned a shared view's rows gave weights as heights, once the view was shared in another order. One that blanked a column gave each later column its neighbour's values, once that was dropped and another added. A view on a function failed with XX000 after columns had come and gone.

**Cause.** PostgreSQL matches results to columns by place. The first kept the retired view's row type, while its text found the new view. The check for the second knew only a result that was the dropped column itself. The view lacked names for the later columns.

**Fix.** A function fails with 42P01 if its rows are those of a retired relation. It fails with 42703 if it gives a column where that was before a drop, and would now fill a later one. The missing names are supplied.

**What that left.** A model testing it got the same exchange through an `OUT` parameter and an array, and the same shift through a view, a `UNION ALL` and a saved copy. The first check now looks into every result, array and composite type. The second knows a column by its name, where it can't by its origin.

**Since then.** [The gateway uses DDL](../gateway-ddl.md), so a parsed body stays with the columns that it was made on, and the check by names is gone. A body that is text fails if it takes, holds or returns the rows of a table that has lost a column, or of a retired view. A shared view with dependents can't be reordered at all. That ended the exchange in PL/pgSQL's parameters and variables.

**Not ours.** A function that returns a copy's rows as the fact table's can give a dropped column's values as a later one's. It does so on an ordinary table too, and the guide says so. The same goes for PL/pgSQL that assigns a shared view's rows to the row type of an analyst's own table.

**Test.** `test_no_function_exchanges_the_columns_of_a_reordered_view` and the next in tests/cluster/test_kept_views.py, and `test_a_functions_columns_never_shift` in tests/cluster/test_widened_views.py.
