# Open: a gateway that is killed in an upgrade duplicates analysts' tables

**Found by** a model testing the operator's tools, which killed a gateway nine times during its first start. Six of 48 analysts were hit.

**How it shows.** An analyst of 0.4.1 has a table `codes`, and on it a view with typed ids. Afterwards there are both `codes` and `codes_gateway_0`. The view reads the second, so it misses whatever is then inserted into `codes`. There is no error, and `status` has no problem.

**Cause.** The gateway saves the table in the cluster, and dies before PostgreSQL commits its record of that. At the next start, `TakeOver` in `postgres/saved/making.cc` finds the unrecorded table's name in the cluster, takes its own earlier save for a rival, and renames the original. The cluster's copy is then made under the old name. Whatever stays on the gateway still refers to the original.

**Idea, not tried.** Commit each object's identity locally before it is saved, or derive it from the PostgreSQL instance and the OID. A namesake with that identity is then adopted.

**Test.** `test_a_gateway_that_is_killed_as_it_saves_a_table_makes_no_twin` in tests/cluster/test_schemas_in_an_upgrade.py is expected to fail. It passes without the kill.
