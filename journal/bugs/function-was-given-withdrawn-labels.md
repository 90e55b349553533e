# An analyst's function was given labels that only the withdrawn had

**Found by** a model testing access.

**How it showed.** Just after `withdraw`, an `IMMUTABLE` function printed them. An open transaction or a release made that last.

**Cause.** An expression of one level is evaluated ahead for the whole dictionary, which keeps a label until the purge.

**Fix.** While a table has marks, a user's own code gets only the members that its facts have, as under a policy.

**Cost.** One grouping of that level for each session and version, which fails past the limit on groups. Built-in functions cost nothing more.

**Test.** `test_a_users_function_is_given_no_label_of_the_withdrawn` in tests/cluster/test_removals_told.py.
