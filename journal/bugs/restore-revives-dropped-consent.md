# A restore brought back a dropped consent table, and its policy showed those who had since refused

**Found by** a model testing the operator's tools.

**How it showed.** The analyst read the visits of people who were not in the later consent table.

**Cause.** A policy finds its table by name, and needs no grant on it.

**Fix.** Policies that go by a table which had been dropped refuse reads, as they do while it is missing, until they are added
again.

**Cost.** None.

**Test.** `tests/cluster/test_restore_identity.py`: `test_a_consent_table_that_was_given_up_opens_no_rows`.
