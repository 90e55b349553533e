# An earlier release's `withdraw --only` can bar somebody from a table that she never left

**Found by** a model trying to break the fixes of the operator's tools.

**How it showed.** She left `pilot` with 0.3.0. After the upgrade `visits` was dropped and made again, and its load was refused
for her.

**Cause.** `DepartedFrom` takes an unmarked id for one that left everything if every present table lists it. The drop removed the
only table that did not.

**Open.** Not tried yet. A dropped table's record that lacks the id is evidence too.

**Cost.** None.

**Test.** tests/cluster/test_earlier_only.py, expected to fail.
