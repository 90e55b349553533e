# An upgraded standby couldn't be refreshed

**Found by** a model testing restores.

**How it showed.** Under 0.4.0, a source and its standby were given one condition. After the upgrade the source dropped that level, and the refresh failed for want of it.

**Cause.** Conditions were compared by their levels' identities, which 0.4.0 doesn't record.

**Fix.** Those of 0.4.0 are compared by their text and the last change of columns that they saw.

**Cost.** None.

**Test.** `test_an_upgraded_standby_is_refreshed_after_a_tested_level_goes` in tests/cluster/test_restore_removals.py.
