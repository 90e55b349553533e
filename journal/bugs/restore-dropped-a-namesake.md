# A restore dropped a column that only shared a name with a dropped one

**Found by** a model testing the operator's tools.

**How it showed.** After going back, a column was added and dropped. Restoring the later epoch then deleted one that had first had that name. `load`'s own advice, to add a dropped level and drop it again, led there too.

**Cause.** Any column that was added after going back counted as a repeat of an earlier one of its first name.

**Fix.** It does not if their types differ, or if a batch that both histories loaded filled only one of them.

**Cost.** None.

**Test.** `test_the_drop_of_a_stand_in_spares_a_later_column_of_its_name` and the test after it, in tests/cluster/test_restore_removals.py.
