# `share` succeeded for a table that no gateway could make, and every `withdraw` then failed

**Found by** a model testing rights.

**How it showed.** A table with a `pg_node_tree` column was reported as shared, but existed nowhere. Each later `withdraw` waited a minute for it, and exited 1.

**Cause.** Rows travel as text, and some built-in types refuse their own text. The test for `regclass` and its like went by a name that `quote_all_identifiers` changes. `withdraw` waited for every shared table.

**Fix.** `share` reads each value back before it commits, sets that option itself, and refuses the catalogs' row types. `withdraw` waits only for the tables that have its entity's column, and a failure names the table.

**Test.** `test_shared_tables.py`: `test_a_table_that_no_gateway_could_make_is_refused`.
