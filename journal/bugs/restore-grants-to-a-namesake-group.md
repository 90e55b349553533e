# A restore gave a group's grants to a group that had a member's name

**Found by** a model testing the operator's tools.

**How it showed.** The backup had user `audit` in group `cardio`, and the cluster a group `audit`. Everybody in that could then read what `cardio`
could, and under none of its policies.

**Cause.** A member was left out only if a user had the name. Gateways granted a group to any role of a member's name.

**Fix.** A member stays only if the name is that very user's, or is free. Gateways make only users members, which also mends clusters that
were restored so. A group that is not added passes its policies to its members, even if it is no namesake.

**Cost.** None.

**Test.** `tests/cluster/test_restore_namesakes.py`
