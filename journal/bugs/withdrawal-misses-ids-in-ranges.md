# A withdrawal missed a shared id that lay within a range

**Found by** a model reading the fix for [ids inside values](withdrawal-missed-ids-inside-values.md).

**How it showed.** A column of ranges was shared before a table had an entity of its name. The row of `[5,10)` outlived the withdrawal of 7, and `[5,7)`, which is other people's, went.

**Cause.** Only what a value's text mentions was looked up.

**Fix.** Ranges and multiranges of numbers, and arrays of them, are read as the whole numbers that they hold. A row goes if a withdrawn integer is among those. Text ids are kept
as hashes, so a range's numbers are tried one by one, [up to a limit](withdrawal-misses-hidden-text-ids.md).

Cutting the id out of its range would keep the row, but the gap would name who withdrew.

**Cost.** The whole row goes, as an array's does, even if the range has no end.

**Replaced.** [A shared table now says whose ids it holds](../shared-ids.md), and this search is gone.

**Test.** `test_the_first_entity_sets_aside_what_may_hold_its_ids` in tests/cluster/test_shared_ids.py.
