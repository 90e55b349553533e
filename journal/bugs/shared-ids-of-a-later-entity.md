# A shared column that was named as an entity kept the withdrawn

**Found by** a model testing [declared ids](../shared-ids.md), before their release.

**How it showed.** A table with `pid` and `donor` was shared, a fact table with the entity `donor` was created, and a donor was withdrawn. The group still read her row, and nothing said so.
The same followed if `ids` left out a column that was named as the entity. Besides, setting a table aside dropped every member's own views on it, as the upgrade would have done for most code lists.

**Cause.** A table's ids were settled once, and `ids` replaced the names. A gateway took a table that was set aside for a new one.

**Fix.** `share` refuses such an `ids`, and a later entity sets the table aside. Taking the column for ids instead could delete rows of a list whose author said that it had none.
Gateways rename the table in place, both ways.

**Cost.** A code list can't have a column that is named as an entity.

**Test.** `test_a_later_entity_sets_aside_its_namesake_and_no_view_is_lost` and `test_ids_of_another_type_or_badly_declared_are_refused` in tests/cluster/test_shared_ids.py.
