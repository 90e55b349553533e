# A widening garbled rows that were already values

**Found by** a model testing the fix for [views' widening](widening-changed-a-views-answer.md). 0.4.0 has it too.

**How it showed.** `(2,c,2,102)` came back as `(2,c,438086664194,...)` from a cursor `WITH HOLD` of whole rows, from a cursor over a function that returns the table's rows, and from a view with a constant of the row type.

**Cause.** The row type changes in place. The gateway waited only for open transactions that had named a whole row, and looked for stored rows only in tables.

**Fix.** Calling a function locks the row type that it returns. A held cursor of rows fails with 40001 once a column has changed its size. A constant in a view or function counts as a [stored row](stored-row-blocks-widening.md).

**Not chosen.** A new row type at every widening would cover any holder at once. But every function that was declared with the table's row type would then stop following the table.

**What that left.** A model testing statements garbled rows from an inlined function, from `ROW(v.*)` or a cast, and in a PL/pgSQL variable. Now a plan locks the row type of every expression in it, and a function those of its arguments and variables too.
A constant in a prepared statement that doesn't read the table, and a procedure's variable after its `COMMIT`, are held by no transaction. An ordinary table's `ALTER` doesn't see those either.

**Test.** `test_rows_that_are_already_values_are_never_misread` and `test_a_widening_ends_the_transactions_that_have_made_rows_in_any_way` in `tests/cluster/test_widened_views.py`.
