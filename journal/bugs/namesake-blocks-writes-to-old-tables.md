# Open: once a removed user's name is used again, writes to the old tables fail

**Found by** a model testing the fixes.

**How it shows.** ana has the table `o`, and a `BEGIN ATOMIC` function that reads it. She grants bo all on `o`, and bo makes a view of it. After `user remove ana`, bo's `INSERT` through the view works. After `user add ana`, who makes an `o` of her own, it fails on every gateway with 2BP01, and says wrongly that the gateway has been unable to make the function. Nothing is lost.

**Cause,** from reading the code. Probably the old schema's new name makes the save take the write for a rename, which `CheckDependents` in `saving.cc` refuses.

**Test.** `test_a_namesake_does_not_block_writes_to_a_removed_users_table` in tests/cluster/test_rows_keep_their_origin.py is expected to fail.
