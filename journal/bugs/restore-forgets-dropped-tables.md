# A restore forgot who withdrew from dropped tables

**Found by** a model testing the operator's tools.

**How it showed.** In the restored cluster a table that was made again took their facts, with no warning.

**Cause.** The records of dropped tables were saved, but not restored.

**Fix.** They are restored, with those of later tables that the chosen epoch lacks.

**Cost.** None.

**Test.** `tests/cluster/test_restore_identity.py`: `test_users_and_dropped_tables_lists_come_in_the_tables_commit`.
