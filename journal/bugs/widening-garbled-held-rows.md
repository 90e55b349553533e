# A widening garbled rows that were already values

**Found by** a model testing the fix for [views' widening](widening-changed-a-views-answer.md). 0.4.0 has it too.

**How it showed.** `(2,c,2,102)` came back as `(2,c,438086664194,...)` from a cursor `WITH HOLD` of whole rows, from a cursor over a function that returns the table's rows, and from a view with a constant of the row type.

**Cause.** The row type changes in place. The gateway waited only for open transactions that had named a whole row, and looked for stored rows only in tables.

**Fix.** Calling a function locks the row type that it returns. A held cursor of rows fails with 40001 once a column has changed its size. A constant in a view or function counts as a [stored row](stored-row-blocks-widening.md).

**Not chosen.** A new row type at every widening would cover any holder at once. But every function that was declared with the table's row type would then stop following the table.

**Not tried.** A row constant that is only in a cursor's or a prepared statement's own text, and a PL/pgSQL variable during the widening. Nothing guards those.

**Test.** `test_rows_that_are_already_values_are_never_misread` in `tests/cluster/test_widened_views.py`.
