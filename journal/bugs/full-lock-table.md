# One analyst's advisory locks shut everybody out of a gateway

**Found by** a model testing rights.

**How it showed.** A statement took a lock for each row, and failed. The locks stayed, every login failed, and neither `query cancel` nor `user remove` could end her session.

**Cause.** Advisory locks share PostgreSQL's one table of locks, and a session's outlast its statement. `query cancel` needed a new connection, and left out idle sessions.

**Fix.** Each second, on the connection that it already has, the gateway ends the largest session of any analyst who holds over half of the table, whatever the
locks are on. A backend that meets a full table with that many advisory locks frees them and ends at once. `query cancel --user --disconnect` ends idle sessions too.

**What failed on the way.** `pg_terminate_backend` fails on a full table, since it looks up the victim's role in a shared catalog. The gateway sends the signal itself.

**Cost.** A look at the locks each second. Others' logins can still fail for up to a second while the table is full.

**Test.** `test_a_session_that_fills_the_table_of_locks_is_ended` and `test_an_operator_can_end_all_of_a_users_sessions` in `tests/cluster/test_gateway_postgres.py`.
