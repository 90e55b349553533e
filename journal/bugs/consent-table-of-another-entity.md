# A consent table that was made again with another entity showed those who had refused

**Found by** a model following other models' leads.

**How it showed.** The new table's entity was a form's number, and those numbers were taken for participants' ids.

**Cause.** Only `policy add` compared the entities' names.

**Fix.** Each read compares them, and fails with 42501 if they differ.

**Test.** `test_a_consent_table_of_another_entity_shows_nobody` in `tests/cluster/test_changed_definitions.py`.
