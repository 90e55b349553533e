# `withdraw` missed a table that was made while it waited

**Found by** a model testing the operator's tools.

**How it showed.** `withdraw` waited behind a load. Another table was created and loaded meanwhile, and kept the participant, although every command exited 0.

**Cause.** The command listed the tables once, before it waited for any lock.

**Fix.** It lists them again after each commit. A table that is created after the last one [bars the participant itself](later-table-took-the-withdrawn.md).

**Test.** `test_later_tables.py`: `test_a_withdrawal_reaches_a_table_that_is_made_while_it_waits`.
