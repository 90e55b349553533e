# Other files under a retracted correction's name removed facts and loaded none

**Found by** a model testing the operator's tools.

**How it showed.** After a restore, such a load exited 0. The facts with its keys were gone, and so were its own rows.

**Cause.** It was taken for a repeat by its name and key columns alone.

**Fix.** Its files must be the same too. Otherwise the name is taken.

**Cost.** None.

**Test.** `test_a_replaced_correction_takes_its_facts_from_a_repeated_load` in tests/cluster/test_restore_removals.py.
