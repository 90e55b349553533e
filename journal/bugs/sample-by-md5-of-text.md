# `ORDER BY md5(id) LIMIT n` failed with 42P22 for a text id

**Found by** a model testing SQL.

**How it showed.** PostgreSQL could not determine which collation to use. An integer id failed too, with a second column in the digest.

**Cause.** The planner sorts by the digest's first digits, through `'x' || digest`. `Operator()` gave its result no collation, and where the nodes couldn't hash the text themselves, the results were sorted.

**Fix.** `Operator()` gives a result that needs a collation its operand's.
Then 156 functions, casts and operators of text were tried, as keys, sort keys, in windows and in unions: 2,695 statements. Only `md5` had failed.

**Cost.** None.

**Test.** `tests/cluster/test_composed_statements.py`: the three of "a digest".
