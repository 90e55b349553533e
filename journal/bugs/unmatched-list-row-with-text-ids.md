# With text ids, a list's unmatched row failed with XX001

**Found by** a model testing the planner.

**How it showed.** `list LEFT JOIN facts` with `count(DISTINCT (id, day))` said that the answer named a member that the dictionary lacks.

**Cause.** Unmatched rows belong to an entity that stands for nobody, which a `CASE` hides. Where PostgreSQL evaluates an expression, its inputs are found without that test, and this one was decoded as a label.

**Fix.** That input is NULL.

**Cost.** None.

**Test.** `tests/cluster/test_composed_statements.py`: "a list's unmatched rows inside a row".
