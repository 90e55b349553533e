# Queries of `pg_class` failed, or gave wrong rows, if they compared `relkind` with a column

**Found by** three models, testing clients and rights and reading the code against PostgreSQL's.

**How it showed.** XX000 for an outer query's column. In a join on `relkind`, a fact table matched relations of every kind.

**Cause.** The rewrite that lists fact tables among ordinary ones took any right side, and replaced every `relkind` in it.

**Fix.** It applies only if the right side has no column, subquery or volatile function.

**Test.** `test_relkind_may_be_compared_with_columns` in `tests/cluster/test_gateway_postgres.py`.
