# Open: a second restore puts a derived table over one that an analyst has updated

**Found by** a model testing the operator's tools.

**How it shows.** A cluster is restored from another's backup. An analyst updates a derived table there, which turns it ordinary. The operator drops the facts and restores again, which is how 0.4.1 refreshed a standby. That exits 0, with no note.

Running gateways still answer from the updated table. One that is refilled answers from the backup's, and lists the updated one in `shellcube.unmade` as "already exists". So the update is out of reach once the old gateways have gone. `status` had no problem after the restore.

**Cause,** by reading. `TakeDerived` in `cli/backup/restore_tables.cc` looks for rivals only among the cluster's derived tables. The table is now among its saved objects, with the same id, so the state gets two tables of one name. A derived table that an analyst has dropped should come back in the same way, which was not tried.

**Idea, not tried.** Look for the id and the name in the sections of the schemas that the cluster keeps. Or keep or replace a schema and its derived tables as a whole, which would cover drops too.

**Test.** `test_a_second_restore_keeps_a_table_that_has_turned_ordinary` in tests/cluster/test_work_not_undone.py is expected to fail. It passes without the drop, as the second restore is then a repeat. The finder's case was also right with an `INSERT`, which keeps the table derived.
