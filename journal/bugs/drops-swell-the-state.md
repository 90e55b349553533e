# Every `drop` copies the table's whole list of the withdrawn into the state, for good

**Found by** a model testing under stress

**How it showed.** With 100,000 withdrawn ids, each drop added 500 kB to the state.

**Cause.** `TryDrop` keeps a record with all the ids for each table that was ever dropped.

**Open.** Not yet tried. The same change as for [full disks](long-list-on-full-disks.md) would store equal lists once.

**Test.** `tests/cluster/test_long_lists_of_withdrawn.py`, expected to fail.
