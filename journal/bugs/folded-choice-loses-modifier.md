# A folded `coalesce` lost its type modifier

**Found by** random statements.

**How it showed.** Once in 947,520 statements, a result was `numeric` where PostgreSQL has `numeric(12,2)`. `CREATE TABLE AS` keeps that type.

**Cause.** A scan's columns are declared before PostgreSQL folds anything. The code that foresaw the folding knew only numerics, and only a choice
that folds before a subquery is merged.

**Fix.** That code is gone. If a result has no modifier and the statement has such a choice outside aggregates, PostgreSQL plans it as written, and
its plan gives the modifiers.

**Cost.** Those statements are planned twice.

**Test.** `test_a_choice_that_folds_keeps_its_type_modifier` in tests/cluster/test_edges_of_sql.py.
