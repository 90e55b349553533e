# A withdrawal misses a shared text id that no value spells out

**Found by** a model fixing [ids in ranges](withdrawal-misses-ids-in-ranges.md).

**How it showed.** In a column that was shared before a table had an entity of its name, `{visitP7}` outlived the withdrawal of `P7`, and `[0,9000000)` that of the text id `7000000`.

**Cause.** Withdrawn text ids are kept only as hashes, so candidates have to be tried. Those are the stretches between separators, and a range's last number and its first 65,536,
or fewer where a column has over 64 ranges.

**Why no search could mend it.** Nothing tells `visitP7` from another participant's id, or `P70` from `P7` joined to `0`, so trying every stretch would delete other people's rows. A range may have 2^64 numbers.

**Fix.** [A shared table now says whose ids it holds](../shared-ids.md), in the entity's type. A table like this one is set aside whole.

**Cost.** Its author must share it again.

**Test.** `test_the_first_entity_sets_aside_what_may_hold_its_ids` in tests/cluster/test_shared_ids.py.
