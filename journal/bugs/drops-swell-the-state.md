# Every `drop` copied the table's whole list of the withdrawn into the state, for good

**Found by** a model testing under stress.

**How it showed.** With 100,000 withdrawn ids, each drop added 500 kB to the state.

**Cause.** `TryDrop` kept a record with all the ids for each table that was ever dropped.

**Fix.** A record replaces an earlier one of the same name whose removals it has, so a table that comes and goes adds about 100
bytes. Tables of different names still keep a list each: see [full disks](long-list-on-full-disks.md).

**What failed on the way.** It was first marked as open. The work on tables' identities mended it, which its strict mark then
showed.

**Cost.** None.

**Test.** `test_the_same_ids_are_kept_once`, in tests/cluster/test_long_lists_of_withdrawn.py.
