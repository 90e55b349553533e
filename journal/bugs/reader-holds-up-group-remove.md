# A reader's open transaction held up `group remove`

**Found by** a model testing rights.

**How it showed.** The command failed after a minute, with a lock timeout. `withdraw` did the same beside a table that was shared again with other columns.

**Cause.** The group's schema could not be dropped while a transaction held a table in it, and the command waited for that.

**Fix.** The role loses its members and grants, and it and its schema are renamed, which waits for nobody. They are dropped once nothing holds them.

**Test.** `test_no_reader_holds_up_the_removal_of_a_group_or_its_namesake` in `tests/cluster/test_held_shares.py`.
