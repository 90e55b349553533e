# A restore that died after its tables never got its users back

**Found by** a model following earlier models' leads.

**How it showed.** It was killed after the tables' commit, a load followed, and the repeat was refused.

**Cause.** Tables and users were separate commits, and nothing recorded that the second was owed.

**Fix.** They are one commit.

**Cost.** None.

**Test.** `tests/cluster/test_restore_identity.py`: `test_users_and_dropped_tables_lists_come_in_the_tables_commit`.
