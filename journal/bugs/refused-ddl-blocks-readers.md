# An analyst with no right could block every query on a table

**Found by** a model testing rights.

**How it showed.** Her `CREATE RULE` on a fact table waited behind an open transaction, and all later readers waited behind her.

**Cause.** For a few statements PostgreSQL takes its exclusive lock before it asks who owns the relation.

**Fix.** For those, the extension asks first: `CREATE RULE`, `PARTITION OF`, `INHERITS`, `ATTACH` and `DETACH PARTITION`, and `DEPENDS ON EXTENSION`.

**Test.** `test_ddl_on_anothers_table_is_refused_before_it_queues_for_a_lock` in `tests/cluster/test_gateway_postgres.py`.
