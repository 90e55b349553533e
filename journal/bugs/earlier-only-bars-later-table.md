# An earlier release's `withdraw --only` reached tables that the person never left

**Found by** a model trying to break the fixes of the operator's tools.

**How it showed.** She left `pilot` with 0.3.0. After the upgrade `visits` was dropped and made again, and its load was refused
for her. Restored from a backup instead, `visits` lost her facts.

**Cause.** 0.3.0 didn't record `--only`. The evidence was a present table that lacked the id, and the drop removed it.

**Fix.** A dropped table's record is evidence too, if the table was there when the earlier release withdrew. That alone would
have let in somebody who left all tables after the drop. So a withdrawal from every table now has a mark of its own, and
the evidence counts only against ids without it. [One case](earlier-only-after-a-drop.md) has no evidence.

**Cost.** A new column in the lists. The record of a table from an earlier release has each marked id twice.

**Test.** `tests/cluster/test_earlier_only.py`
