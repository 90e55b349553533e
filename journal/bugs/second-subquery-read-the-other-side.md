# Over a self-join, a second subquery read the other side's column

**Found by** a model testing the planner.

**How it showed.** With one subquery in `WHERE` and another in the select list, both correlated to `t.day`, the second compared with `d.day`.

**Cause.** The tested side's column was replaced by a stand-in, but the copy that the first subquery had lowered was kept, and later taken for the scanned side's.

**Fix.** No lowered value is replaced. Each names its own scan, and the request is checked by [the one definition of what a value reads](keys-of-the-tested-side-dropped.md).

**Cost.** Such statements run as steps.

**Test.** `tests/cluster/test_composed_statements.py`: "two subqueries of one side's column".
