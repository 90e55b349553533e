# A withdrawal misses the backups and cohorts of a table that changed its name and type of id

**Found by** a model testing purges.

**How it shows.** A table is dropped, and made again with another name and text ids. Somebody then leaves it. A restore of the first table brings them back, and a cohort that was shared from it keeps them while `purged` is true.

**Cause.** `LaterErasures::Apply` and `EntitiesOf` cross from one type to the other only by the table's name.

**Fix.** A cohort follows a table of its entity's name that was made after all of its own had gone. A dropped table's record doesn't say when it was made, so a restore counts its withdrawals as doubtful, and asks.
The entity's name alone would erase the people of a study that lived beside it.

**Cost.** That choice.

**Test.** `test_a_withdrawal_reaches_the_past_of_a_table_with_another_name_and_type` in tests/cluster/test_removals_told.py.
