# A `UNION` after a `FULL JOIN` lost ids

**Found by** a model testing the planner.

**How it showed.** Whoever was only in a later branch had the id NULL. After a `LEFT JOIN` with `coalesce`, the same statement could fail with 08P01.

**Cause.** The union's column was the first branch's expression, which gives the participant only in that branch's rows.

**Fix.** The proof has shown that the column is the participant, so it is lowered to the participant itself.

**Cost.** None.

**Test.** `tests/cluster/test_composed_statements.py`: "a union after a full join" and "a union after a left join".
