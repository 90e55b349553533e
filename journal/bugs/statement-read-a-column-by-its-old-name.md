# A statement read the column that used to have the name

**Found by** a model testing drivers, and one that checked a record of clients' requests.

**How it showed.** `x` was renamed, and another column took its name. `sum(x)` then summed the old one: once for a prepared statement in an open transaction, and for any statement on a gateway that had been paused.

**Cause.** The gateway renames without the table's exclusive lock. A backend that already holds its own lock reads no invalidations before it reuses a plan. On the paused gateway the statement waited for the catalogs, but only after it had been parsed.

**Fix.** After such a change the gateway sends each backend PostgreSQL's catch-up signal, before the command returns. No hook runs between a `Bind` message and the choice of its plan, so the backend couldn't look by itself.
A starting statement also fails with 40001 if a name in its own text now belongs to another column. That takes two commands, so a gateway that keeps up never raises it.
`CREATE VIEW`, and a function whose body is parsed at once, first wait for the gateway to catch up.

**Not chosen.** Taking the lock would make `alter` wait for, or end, every open transaction that has read the table.

**Cost.** One signal to each backend for each change of tables or rights. Such views and functions can't be created on a gateway that is cut off.

**Test.** `test_a_prepared_statement_in_an_open_transaction_goes_by_the_new_names` and `test_a_gateway_that_is_behind_reads_no_column_by_its_old_name` in `tests/cluster/test_column_histories.py`.
