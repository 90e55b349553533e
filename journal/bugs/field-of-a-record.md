# Naming an obstacle failed a statement that reads a field of a record

**Found by** a model testing SQL.

**How it showed.** `string_agg((pair).key, ',')` over a join with `jsonb_each` gave 42809, where PostgreSQL answers. So did `EXPLAIN` of such a field.

**Cause.** The planner deparses an expression to word a refusal, and PostgreSQL can't find an anonymous record's fields through a request's made-up
table.

**Fix.** Such an expression is described in words.

**Cost.** `EXPLAIN` doesn't show its text.

**Test.** tests/cluster/test_field_of_a_record.py.
