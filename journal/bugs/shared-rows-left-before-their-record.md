# Shared rows left before their audit record was synced

**Found by** a model trying the journal's [leads](../leads.md).

**How it showed.** With `fdatasync` held up, a statement on a shared cohort still answered. No power cut was tried.

**Cause.** Only a record with an epoch was synced.

**Fix.** Any statement that reads something shared first syncs the session's records, inside a function too. So does `COPY` of a table.

A model testing that found a cohort's ids in `pg_stats`, and a `FETCH` whose own record wasn't synced. Both now sync first.

**Cost.** One `fdatasync` for each such statement, and for each `FETCH` that a client sends.

**Test.** `test_no_fact_leaves_before_its_audit_record_is_synced` in tests/cluster/test_written_files.py.
