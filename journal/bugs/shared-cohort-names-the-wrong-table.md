# Open: `withdraw --only` deletes from a copy of another table's shared cohort

**Found by** a model testing the fixes.

**How it shows.** `labs` and `visits` both have the entity `pid`. An analyst who may read only `visits` makes `treated` from it, shares that with `team`, and runs `CREATE TABLE mine AS SELECT pid AS patient FROM team.treated ORDER BY 1`. After `withdraw --table labs --only 7`, `mine` has lost 7, though `visits`, `treated` and `team.treated` keep it. `--table visits --only` leaves `mine` alone.

A renamed column that is filled from both tables, by `UNION` or by a later `INSERT`, is labelled `labs` alone, and loses rows of `visits` in the same way.

**Cause,** from reading the code. `LabelIds` in `gateway/postgres/groups.cc` labels the shared column with the first table that has the entity's name. `CompleteIds` adds the others only if the column is named as the entity.

**Test.** `test_leaving_one_table_spares_a_copy_of_anothers_cohort` in tests/cluster/test_rows_keep_their_origin.py is expected to fail.
