# A uuid in mixed case that 0.3.0 withdrew stays in a shared `uuid` column

**Found by** a model fixing [ids inside values](withdrawal-missed-ids-inside-values.md).

**How it showed.** 0.3.0 withdrew the text id `c0eeBC99-9c0b-4Ef8-bb6d-6bb9bd380A11`. After the upgrade, a shared `uuid` column still has its row.

**Cause.** The column forgets the spelling, and 0.3.0 kept only that spelling's hash.

**Why no search could mend it.** Only guessing could find it: on average 27,000 mixtures of cases for each row and each placing of hyphens, and up to 2^32. Withdrawing the id again deletes the row.

**Fix.** [A shared table now says whose ids it holds](../shared-ids.md), in the entity's type. A table like this one is set aside whole.

**Cost.** Its author must share it again.

**Test.** `test_the_upgrade_sets_aside_what_does_not_qualify` in tests/cluster/test_shared_ids.py.
