# A share with one group destroyed another group's, if a name had a dot

**Found by** a model testing rights.

**How it showed.** Sharing `uk.codes` with `cardio` deleted `codes` from `cardio.uk`.

**Cause.** Records were found by the group's name, a dot and their own name.

**Fix.** `SharedSubject` quotes a group's name that has a dot. Such names have no quotes, so no two subjects are alike.

**Test.** `test_shared_tables.py`: `test_a_dot_in_a_name_confuses_no_two_shares`.
