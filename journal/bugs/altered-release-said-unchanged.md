# A release gave other answers after `alter`, and said that it had not changed

**Found by** a model comparing the manual with its promises.

**How it showed.** Once two names are exchanged, a published statement reads another column. Once an integer is a bigint, `sum(x) / count(*)` has a fraction.

**Cause.** Only a loss of facts set `changed`.

**Fix.** A rename or a change of type sets it too. A numeric's precision changes no value, so it doesn't.

**What else was weighed.** Keeping a release's own names and types would need a foreign table for each release, and grants, policies and views for each of those.

**Cost.** None.

**Test.** `test_a_release_says_that_its_columns_have_changed` in tests/cluster/test_removals_told.py.
