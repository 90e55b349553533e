# `NULLIF`, `CASE`, `lag` and `UNION ALL` ignored their collation

**Found by** a model testing SQL.

**How it showed.** With an ICU collation on an analyst's column `name`, `max(nullif(city, name))` was the bytewise greatest city. Over a `UNION ALL`
of the two, `max` was right under neither order.

**Cause.** A choice among one level's labels stayed labels, which sort and group bytewise. `lag` took its first argument's collation. `min` and `max`
went by their argument's collation and not their own, and those differ in a branch of a union or after folding.

**Fix.** Labels are kept only under a bytewise collation, `lag` keeps its own, and `min` and `max` compare by theirs.

**Cost.** None.

**Test.** tests/cluster/test_collations.py.
