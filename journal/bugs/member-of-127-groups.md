# A member of 127 groups couldn't be removed

**Found by** a model that checked the code against etcd's sources.

**How it showed.** `user remove` failed with "too many operations in txn request".

**Cause.** Each group was a key of the catalog, and one transaction takes 128 operations.

**Fix.** An edit of any size is [one commit of the state](revoke-lost-with-the-catalog.md).

**Test.** `test_shared_tables.py`: `test_a_member_of_many_groups_can_be_removed`.
