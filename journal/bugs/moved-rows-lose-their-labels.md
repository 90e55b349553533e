# Open: rows that move to another partition lose their label and their sources

**Found by** a model testing the fixes.

**How it shows.** `team.t` is partitioned by `stage`. Its partition `t_new` is filled from `visits`, and its column `patient` is labelled `visits`. Add the partition `t_done`, and run `UPDATE team.t SET stage = 'done'`. `withdraw --table visits 7` exits 0 with no note, and 7's row stays. A member with no grant on `visits` could read all of `t_done`. The reverse loses data: a row that moves from an unlabelled partition into a labelled one is deleted as an id.

**Cause,** from reading the code. `NoteWrites` notes only the columns that are assigned. `NoteWritten` in `source_flow.cc` skipped the sources of the table that is written, though they lie on its other partitions. That changed when [refilled tables kept their sources](ordinary-tables-showed-hidden-facts.md), and the member's read has not been tried since.

**Test.** `test_a_withdrawal_finds_a_row_that_changed_partition` in tests/cluster/test_rows_keep_their_origin.py is expected to fail.
