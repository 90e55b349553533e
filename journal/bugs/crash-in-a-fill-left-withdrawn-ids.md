# A crash during a shared table's first fill left its rows beyond any purge

**Found by** a model that checked a record of clients' requests.

**How it showed.** A gateway and its PostgreSQL were killed while they filled a cohort of 3.5 million ids. After a later withdrawal, `status` said purged, and the id was in a file that belonged to no table.

**Cause.** The table was created and filled in one transaction. PostgreSQL never deletes the files of a table whose transaction a crash has ended, and the purge visits only tables.

**Fix.** A large table is first committed empty, under a name that nobody can read. The fill gives it its own.

**What stays.** A small table is still made in one transaction, and so is an administrator's index when a purge rebuilds it. A crash there leaves rows only if their pages have already left PostgreSQL's buffers. Files that earlier releases left are not looked for.

**Test.** `test_a_large_tables_rows_go_only_to_a_file_that_a_purge_would_find_after_a_crash` in `tests/cluster/test_kept_views.py` checks the two transactions. The crash itself needs a table larger than the buffers.
