# Undoing a correction that no backup has lets a later condition take more facts

**Found by** the model that fixed [the rest of this](restored-null-test-empties-table.md). It is open.

**How it shows.** After the last backup, `--replace-by` moves a fact from Hull to York, and `retract --where` takes the others of Hull. The table is dropped, and restored with `--corrected-facts restore`.
The condition now takes the moved fact too.

**Cause.** Only a backup from after the correction says which facts it replaced. The cluster [keeps no keys](../forked-histories.md#corrections), since they would outlive withdrawals.

**The alternatives.** Leaving the condition out brings back the facts that it did take. Refusing leaves that cluster no way to the epoch. So it is refused only where the condition tests a newer column for NULL, which every old fact would pass.

**Test.** `test_a_condition_spares_corrected_facts_that_no_backup_names` in tests/cluster/test_restore_removals.py, which is expected to fail.
