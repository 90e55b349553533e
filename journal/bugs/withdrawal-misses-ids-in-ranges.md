# A withdrawal misses a shared id that lies within a range

**Found by** a model reading the fix for [ids inside values](withdrawal-missed-ids-inside-values.md).

**How it showed.** A column of ranges was shared before a table had an entity of its name. The row of `[5,10)` outlived the withdrawal of 7.

**Cause.** Only what a value's text mentions is looked up. So an id that is joined to other text with no separator is missed too.

**Open.** Not tried. A range would have to be tested against each withdrawn integer. Text ids are kept as hashes, and can't be ordered.

**Cost.** None.

**Test.** `test_a_withdrawal_finds_an_id_within_a_range` in tests/cluster/test_shared_tables.py, expected to fail.
