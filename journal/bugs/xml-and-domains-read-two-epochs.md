# `query_to_xml` and a domain's check read two epochs in one statement of a `DO` block

**Found by** a model testing rights, as a lead.

**How it showed.** One assignment called `query_to_xml` twice, and a load between them showed in the second.

**Cause.** A PL/pgSQL expression gets an executor, and so one epoch, only if it calls a user's function. These run queries with none in sight.

**Fix.** Casts to a domain count too, and so do the built-in functions that run a query.

**Cost.** Such expressions are slower in a `DO` block or procedure.

**Test.** Two cases of `test_a_load_never_shows_within_a_statement` in tests/cluster/test_one_epoch.py.
