# Witnesses stay on the first machine or rack as a cluster grows

**Found by** a model testing the core.

**How it showed.** Five of seven were on one rack, whose loss stopped queries and loads. Nothing was lost.

**Cause.** `SpreadOverRing` keeps every sitting witness, whatever its labels.

**Open.** Not tried yet.

**Cost.** None.

**Test.** tests/cluster/test_witnesses_on_one_machine.py, expected to fail.
