# Repeating the loads after a restore counted a corrected fact twice

**Found by** a model testing restores.

**How it showed.** After a backup, a batch was loaded and corrected, and the correction was replaced. After a restore, the correction couldn't be repeated, so the old fact stood beside the newest. 0.4.0 does this too.

**Cause.** The restore logged the correction as retracted. Only its files have the keys of what it took.

**Fix.** If it corrected a batch that the restored table lacks, it may be repeated. It then takes its facts and is retracted in one epoch. The cluster's record keeps any other load from its name.

**Cost.** It is refused once the table has a batch that didn't come before it, and the message gives the steps. `shellcube.batches` doesn't list it until it is repeated.

**Test.** `test_a_replaced_correction_takes_its_facts_from_a_repeated_load` in tests/cluster/test_restore_removals.py.
