# A user whom a restore brings back lacks colleagues' grants on some gateways

**Open.** Found by reading, while [a removed user's tables](removed-users-tables-were-lost.md) were mended.

**How it shows.** bo grants ana a table. She is removed, and `restore --rights backup` brings her back. A new gateway lets her read it, and one that saw the removal gives 42501 until bo grants it again.

**Cause.** A removal revokes her rights on each gateway, while the cluster's object keeps the grant to her token. Its stamp doesn't change, so the gateway takes its copy for current.

**A fix to try.** Record with each copy which of its grantees were absent, and repeat its settings once one is back. A derived table needs a place for that besides its definition's stamp, which commits compare.

**Test.** `test_a_user_whom_a_restore_brings_back_has_colleagues_grants` in tests/cluster/test_removed_owners.py, which is expected to fail.
