# `purged` was true while the catalog's files held a withdrawn participant's shared rows

**Found by** a model testing from the manual alone.

**How it showed.** A label from a shared cohort was still in etcd's log and database after the purge.

**Cause.** Shared rows were records of the catalog, which keeps earlier versions in its files.

**Fix.** They never reach the catalog. They are in the state, and the withdrawal's own commit deletes them, so the purge covers the earlier states. Rows that 0.3.0 wrote stay in etcd's files until each member's folder is emptied, which is a step of the upgrade.

**Test.** `test_shared_tables.py`: `test_once_purged_no_node_or_catalog_member_has_the_shared_rows`.
