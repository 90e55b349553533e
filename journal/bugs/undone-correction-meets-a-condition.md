# Undoing a correction that no backup has let a later condition take more facts

**Found by** the model that fixed [the rest of this](restored-null-test-empties-table.md).

**How it shows.** After the last backup, `--replace-by` moves a fact from Hull to York, and `retract --where` takes the others of Hull. The table is dropped, and restored with `--corrected-facts restore`.
The condition then took the moved fact too.

**Cause.** Only a backup from after the correction says which facts it replaced. The cluster [keeps no keys](../forked-histories.md#corrections), since they would outlive withdrawals.

**Fix.** The input has two readings, so `restore` refuses, and names the correction and the condition. `--doubtful-retractions ignore` brings back every fact that matches, and `apply` removes them all.
Either ends in the old state once the load, or the load and the retraction, are repeated. A condition on batches that the correction spared raises no question. This replaces the refusal for NULL tests, which had no way past it.

**What else was weighed.** Counting the facts that a condition took would show some cases to be harmless, but a later withdrawal can make a wrong count agree. Anything that names the facts would outlive their drop.

**Cost.** One more choice for the operator.

**Test.** `test_a_condition_takes_corrected_facts_that_no_backup_names_only_by_choice` in tests/cluster/test_restore_removals.py. It replaces a test that expected exactly the moved fact, which nothing stored can tell.
