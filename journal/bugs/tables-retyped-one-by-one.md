# A restore forgot a withdrawal if tables had changed their type of id one by one

**Found by** a model testing the operator's tools.

**How it showed.** One table moved to text ids, a backup was made, and then a second table moved, under another name. Somebody withdrew. Restoring that backup brought them back in the second table, with no word.

**Cause.** [Such withdrawals are doubtful](retyped-table-leaves-its-past.md), but any saved table with the new type turned the doubt off, as a sign of two studies.

**Fix.** Only those withdrawals are passed over that a backup shows to have been made while both tables were there.

**Cost.** Two studies whose entities differ only in type get that question more often.

**Test.** `test_a_withdrawal_reaches_the_past_of_tables_that_were_retyped_one_by_one` in tests/cluster/test_removals_told.py.
