# A refreshed standby kept the users that its source had removed

**Found by** a model testing the operator's tools.

**How it showed.** A standby dropped its tables and restored a later backup. A user who had been removed in between was still there, in the group that had a shared table.

**Cause.** A cluster that had had the tables kept its users as they were.

**Fix.** A restore records a hash of each right in the backup. Restoring a later backup of that cluster takes away what it no longer has, and adds its new policies,
as [a gateway does after `recover`](recover-silent-on-rights.md). The standby's own users stay.

**Cost.** 8 bytes in the state for each right. It starts with the second restore that this release makes.

**Since.** That fix has given way to [rights that are taken whole](../whole-rights.md).

**Test.** `tests/cluster/test_rights_of_another_history.py`: `test_a_standby_with_edits_of_its_own_is_refreshed_only_by_choice`.
