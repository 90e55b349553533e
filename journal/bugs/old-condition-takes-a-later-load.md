# A repeated load lost facts to a condition from before it

**Found by** a model testing restores.

**How it showed.** 0.4.0 retracted by a condition at epoch 7, and restored epoch 1 into a new cluster. That was upgraded, and loaded a batch at epoch 3. When the load was repeated after another restore, the condition took facts from it.

**Cause.** 0.4.0 doesn't record a condition's batches, so they are inferred from epochs. But its restore logged a repeated condition with the first epoch.

**Fix.** A batch with a stamp is later than any condition without one. A repeated load is also spared if the table already logs such a condition, or any record has it without the batch.

**Cost.** Where histories of 0.4.0 disagree, the load keeps its facts, as in 0.4.0, and names the condition.

**Test.** `test_an_earlier_releases_condition_spares_later_loads` in tests/cluster/test_restore_removals.py.
