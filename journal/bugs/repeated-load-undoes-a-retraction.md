# Repeating a load after a restore brought back retracted facts

**Found by** a model testing the operator's tools.

**How it showed.** A batch was loaded after a backup, and lost some facts to `retract --where`. The backup was restored and the load repeated, as the manual says. Those facts were back.

**Cause.** Only batches that were retracted whole left a trace in the restored table.

**Fix.** A restore keeps the records of the table's later history. A load with the name and files of a recorded batch marks the same conditions in its own commit. It is refused if the table lacks a level that they test.

**What failed on the way.** Keeping the name taken is simpler. But the other facts could then be had only under a new name, which brings the retracted ones back.

**Cost.** Such a load gives up the mini-cubes until its purge, as the restore does. It only names a later correction of the batch, which must be repeated too.

**Test.** `test_a_repeated_load_loses_what_conditions_took_from_it` in tests/cluster/test_restore_removals.py.
