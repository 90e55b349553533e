# Withdrawing participant 7 deletes shared rows that hold the time 12:07:00

**Found by** a model trying to break the fixes of rights.

**How it showed.** Other people's rows left a shared table whose JSON column had the entity's name. The upgrade did it too, for an earlier withdrawal.

**Cause.** [Our fix for ids inside values](withdrawal-missed-ids-inside-values.md) cut text at colons, and read `07` as 7.

**Fix.** A field of a time is no id by itself.

**Cost.** `{10:20}` no longer mentions 10 or 20.

**Replaced.** [A shared table now says whose ids it holds](../shared-ids.md), and this search is gone.

**Test.** `test_the_first_entity_sets_aside_what_may_hold_its_ids` in tests/cluster/test_shared_ids.py.
