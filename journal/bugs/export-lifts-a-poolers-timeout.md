# An export through a pooler took the timeout from later clients

**Found by** a model testing the clients.

**How it showed.** The pool's next client had no `statement_timeout`.

**Cause.** The export lifted it for the session.

**Fix.** It is lifted for the export's own transaction.

**Cost.** None.

**Test.** `tests/cluster/test_written_files.py`: `test_an_export_leaves_a_pooled_sessions_timeout`.
