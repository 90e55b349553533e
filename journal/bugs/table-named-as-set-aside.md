# A table whose name began with "dropped table " vanished when another was dropped

**Found by** a model testing the operator's tools.

**How it showed.** The gateway dropped it, with the views on it, and `status` said healthy.

**Cause.** A gateway knew the tables that it had set aside by that prefix, which no check kept from a schema.

**Fix.** It knows them by their whole name, which ends in the relation's own OID.

**Test.** `test_a_table_may_be_named_like_those_that_are_set_aside` in `tests/cluster/test_gateway_postgres.py`.
