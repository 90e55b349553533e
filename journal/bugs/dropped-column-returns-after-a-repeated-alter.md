# A dropped column came back if its alter had been repeated

**Found by** a model testing restores.

**How it showed.** A cluster went back to an earlier epoch, repeated an `alter` and a load, and dropped the new column. Restoring the first history's epoch brought its values back.

**Cause.** The repeated `alter` gave the column another stamp, and a drop went by that alone. The manual had been worded to allow it.

**Fix.** `ColumnMeant` takes two columns of one name for the same if neither history had both, and either both loaded the same batch into them or the later one's cluster had gone back from the backup. Renames follow it too.

**Cost.** None. A standby's trial of a column that shared no batch with its source's still spares that one.

**Test.** `test_changes_of_a_column_that_was_added_again_reach_the_first` in tests/cluster/test_restore_removals.py.
