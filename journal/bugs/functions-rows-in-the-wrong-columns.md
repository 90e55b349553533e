# A function's results landed in the wrong columns

**Found by** a model testing views and the explorer.

**How it showed.** A function that returned a shared view's rows gave weights as heights, once the view was shared in another order. One that blanked a column gave each later column its neighbour's values, once that was dropped and another added. A view on a function failed with XX000 after columns had come and gone.

**Cause.** PostgreSQL matches results to columns by place. The first kept the retired view's row type, while its text found the new view. The check for the second knew only a result that was the dropped column itself. The view lacked names for the later columns.

**Fix.** A function fails with 42P01 if its rows are those of a retired relation. It fails with 42703 if it gives a column where that was before a drop, and would now fill a later one. The missing names are supplied.

**What that left.** A model testing it got the same exchange through an `OUT` parameter and an array, and the same shift through a view, a `UNION ALL` and a saved copy. The first check now looks into every result, array and composite type. The second knows a column by its name, where it can't by its origin.

**Not done.** A body that is text and isn't inlined, or whose results are all expressions or have other names than the table's, still shifts. It does on an ordinary table too, and nothing records which columns it was written for.

**Open: a copy's dropped column.** If the last column is dropped and another added, `TABLE copy` gives the old one's values as the new one's, as with an ordinary table. Refusing another table's column in a dropped one's place was tried. It missed unions, and refused right functions that were made later, so it was undone. One case of `test_nor_does_one_that_reads_a_view_a_copy_or_a_union` is expected to fail.

**Open: rows held inside a function.** PL/pgSQL assigns by place. So it still exchanges a reordered view's columns in an `IN` parameter, in a variable of a domain, array or composite type over the old rows, and in the rows of an own view of it. The check sees only a function's signature. Extending it to `IN` parameters would refuse right calls on stored rows, and would still miss variables, so that wasn't done. `test_nor_does_one_that_holds_those_rows_in_a_variable` is expected to fail.

**Cost.** A function that moves a column to a later place on purpose can be refused, if the table has lost an earlier one. Naming the result with `AS` lifts that.

**Test.** `test_a_function_does_not_exchange_the_columns_of_a_reordered_view` and the next in tests/cluster/test_kept_views.py, and the last three of tests/cluster/test_widened_views.py.
