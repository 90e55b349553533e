# Witnesses stay on the first machine or rack as a cluster grows

**Found by** a model testing the core.

**How it showed.** Five of seven were on one rack, whose loss stopped queries and loads. Nothing was lost.

**Cause.** `SpreadOverRing` keeps every sitting witness, whatever its labels.

**Fix.** While a machine or rack has more than two, a choice that ignores the sitting ones is made too, and taken if it is less crowded.

**Cost.** A crowded cluster replaces its witnesses once after the upgrade.

**Test.** tests/cluster/test_witnesses_on_one_machine.py, and `Witnesses.LeaveACrowdedRackAsOthersComeAndThenStay`.
