# After `recover`, a new table or column inherited the grants of a lost one

**Found by** a model following other models' leads.

**How it showed.** A table and a column were added and granted in versions that `recover` gave up. The next table and column got their ids, and the analyst read both.

**Cause.** The catalog's grants outlived the recovery, and name tables and columns by id alone. The ids went back with the state.

**Fix.** With the rights [in the state](revoke-lost-with-the-catalog.md), grants and ids go back together. But that alone would undo revocations, which 0.3.0 kept. So each change also puts a spare copy in the catalog before it is acknowledged, with the names of what it grants. `recover` marks the rights as unsettled, and records the tables and columns that it has. Settling takes the spare's records, less each grant whose id and name are not among those. Until then no gateway admits an analyst.

**Cost.** After a recovery that gives up versions, analysts wait for the catalog. What was shared in those versions is lost, as their loads are, since the spare has no rows. If the catalog's data is lost as well, so are their changes of rights.

**Test.** `test_rights_commit.py`: `test_a_recovery_undoes_no_change_of_rights_and_passes_on_no_grant`.
