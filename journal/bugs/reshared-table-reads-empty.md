# A table that was shared again with another column read as empty

**Found by** a model testing rights.

**How it showed.** A prepared `count(*)` in an open transaction gave 0, where both copies had 300 rows.

**Cause.** The old table was closed by `REVOKE` and `DELETE`. The reader passed the check on its cached grant, and saw the deletion. The administrator passes any grant.

**Fix.** The old table is renamed in the catalogs, as a dropped fact table is, and the new one is made in the same transaction. Reading what is
set aside fails with 42P01. So does reading a shared table by a snapshot from before it was made, to which it would look empty too.

**Test.** `test_a_table_that_is_shared_with_other_columns_never_reads_as_empty` in `tests/cluster/test_held_shares.py`.
