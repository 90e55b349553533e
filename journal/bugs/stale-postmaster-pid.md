# After a power cut, a gateway didn't start if PostgreSQL's old process id was in use

**Found by** a model reading the code against PostgreSQL's.

**How it showed.** `lock file "postmaster.pid" already exists`, for as long as some other process or thread had that id.

**Cause.** PostgreSQL takes a lock file for live if it can signal the id. Members share an account and start together, so they take just those ids.

**Fix.** The gateway holds the member's own lock, and so deletes PostgreSQL's two lock files before each start. PostgreSQL still refuses to start while
any process has the folder's shared memory.

**Test.** `test_lock_files_that_name_a_live_process_stop_no_start` in `tests/cluster/test_gateway_postgres.py`.
