# A withdrawal deletes a shared row that holds the id's number with another meaning

**Found by** a model testing SQL and its latest fixes.

**How it showed.** Withdrawing 7 deleted the row of `{"id": 8, "visits": 7}`. It takes a JSON or like column with the entity's name, shared by 0.3.0 or before there was such an entity. The author's own table keeps the row.

**Cause.** [A row goes if its value mentions the id](withdrawal-missed-ids-inside-values.md), and nothing says which of a value's numbers are ids. 0.3.0 left all such rows, those of the withdrawn too.

**Why no search could mend it.** No rule is right for every value, and to keep somebody who withdrew is the worse mistake. [Times](clock-taken-for-an-id.md) are spared.

**Fix.** [A shared table now says whose ids it holds](../shared-ids.md), in the entity's type. A table like this one is set aside whole.

**Cost.** Its author must share it again.

**Test.** `test_the_first_entity_sets_aside_what_may_hold_its_ids` in tests/cluster/test_shared_ids.py.
