# Open: a gateway that was paused runs a replaced function inside another

**Found by** a model testing the core.

**How it shows.** While one gateway is paused, an analyst replaces a function on another, and that is acknowledged. After the first resumes, and until it has copied the change, a PL/pgSQL function that calls the replaced one gives the old result.

The finder also saw these in that window, once each. They have no test.

- A user's aggregate gave its old result.
- `enum_range` gave the old labels.
- A cast passed a domain's new check.

Revocations, row security, views and defaults were right. Partitions and triggers [are mended](parents-missed-their-partitions.md).

**Cause.** `AlignSavedObjects` in `postgres/session/saved_reads.cc` checks only the relations and functions that a plan names. PL/pgSQL evaluates a simple expression without the executor's hooks, which may be why its calls are missed. Types and an aggregate's functions aren't in that list.

**Idea, not tried.** Whenever a statement uses a saved function or type, wait until the gateway has copied that whole schema, as of the statement's version.

**Test.** `test_a_gateway_that_was_paused_runs_no_replaced_function_inside_another` in tests/cluster/test_gateways_agree.py is expected to fail. It passes if the statement calls the replaced function itself.
