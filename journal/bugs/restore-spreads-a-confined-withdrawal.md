# A restore spread `withdraw --only` to tables that the person never left

**Found by** a model testing the operator's tools.

**How it showed.** After `withdraw --only` from one table and its drop, restoring an earlier epoch removed and barred those people
in every table.

**Cause.** A dropped table's list was applied to all tables of its entity, even those that outlived it.

**Fix.** A table's own record counts for as long as it was there. Another table's counts only for what it gained after the drop,
and not for `--only`, unless it has the same name.

**Cost.** Lists of 0.3.0 don't record `--only`, so one of those still reaches a table that was dropped before its own, with no
backup in between.

**Test.** `tests/cluster/test_restore_identity.py`: `test_removals_reach_only_the_tables_that_they_were_for`.
