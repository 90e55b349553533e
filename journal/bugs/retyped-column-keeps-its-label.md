# Open: retyping a derived table's column of ids deletes other people's rows

**Found by** a model testing the fixes.

**How it shows.** Withdraw 3 from `visits`, whose costs are ten times its ids, 1 to 10. Run `CREATE TABLE t AS SELECT pid AS subject, cost FROM visits`, then `ALTER TABLE t ALTER subject TYPE integer USING cost / 30`. The column keeps the label `visits`. The `ALTER` drops two of nine rows, with a warning, and `withdraw 1` then deletes other people's rows and exits 0. After `SET ACCESS METHOD heap`, the same `ALTER` casts doubt on the column and nothing goes.

**Cause,** from reading the code. `NoteBeforeAltering` returns early for a foreign table, and `KeepIdColumns`, under `MakeOrdinary`, then notes the old label.

**Test.** `test_retyping_a_derived_column_keeps_every_row` in tests/cluster/test_rows_keep_their_origin.py is expected to fail.
