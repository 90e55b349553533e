# A restore brought back the facts that `--replace-by` had corrected

**Found by** a model reading the manual, which admitted it.

**How it showed.** Every other removal stayed gone in a restored earlier epoch.

**Cause.** The keys of a correction leave with its purge.

**Fix.** The restore [compares the epoch with a later backup](../forked-histories.md#corrections), and marks the facts whose keys that lacks. `--corrected-facts restore` undoes the corrections.

**Cost.** It reads both backups' runs. With 10 million facts and 400,000 corrected, three restores took 2.8 to 3.3 s, and 1.2 to 1.5 s with the corrections undone.
If no later backup has the correction, the restore is refused until the operator asks for the facts back. Scripts that undo a correction by a restore need the option.

**Test.** In tests/cluster/test_restore_removals.py: `test_corrected_facts_stay_gone` and `test_corrected_facts_that_no_backup_names_come_back_only_by_choice`.
