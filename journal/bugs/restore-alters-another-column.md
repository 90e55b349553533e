# A restore repeated renames and drops on other columns

**Found by** a model testing the operator's tools.

**How it showed.** An operator tried some changes of columns on a standby, and then made them on its source. Each refresh exchanged two names a second time, and dropped the new column that had taken a dropped one's name.

**Cause.** A restore repeated every change whose id the backup lacked, and found the column by its name.

**Fix.** An added column gets a [stamp](../forked-histories.md), and a change names its column by that. Grants and policies follow the same identity. A rename is passed over if the backup is later, or has changes that the other history lacks.
The changes that 0.4.0 logged are resolved by the names as of the last change that both logs have.

**What failed on the way.** The id, first name and first type looked like enough. They are equal when two histories run the same `alter`, which is just this case.

**Cost.** Formats 05. Stamps alone [missed a column that was added again](dropped-column-returns-after-a-repeated-alter.md).

**Test.** In tests/cluster/test_restore_removals.py: `test_a_standbys_own_changes_take_nothing_that_came_later`, `test_nor_do_those_that_an_earlier_release_recorded` and `test_a_drop_spares_a_column_that_another_history_declared_alike`.
