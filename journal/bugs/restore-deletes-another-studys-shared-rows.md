# A restore deleted shared rows of someone who had left only another study

**Found by** a model testing the operator's tools.

**How it showed.** A shared table held the ids of `trial`, and a participant left `visits` with `--only`. Any restore without `trial` deleted their shared row.

**Cause.** If a column's tables were missing, the other tables' lists took their place, with the `--only` keys. If only some were missing, those were forgotten.

**Fix.** A key that is confined to the present tables counts only if each missing table's record has it too.

**Cost.** After one of a column's tables is dropped, `--only` on the others no longer deletes the row. A withdrawal without `--only` does.

**Test.** `test_a_missing_tables_cohort_keeps_those_who_left_only_another` in tests/cluster/test_restore_namesakes.py.
