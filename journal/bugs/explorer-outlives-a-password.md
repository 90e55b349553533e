# The explorer went on reading after a password had changed

**Found by** a model testing access.

**How it showed.** After `user password`, a session in steady use was still answered.

**Cause.** PostgreSQL checks a password only as a connection opens, and the explorer keeps its connections.

**Fix.** Before a kept connection is used, a second one logs in, if the serial number of the rights has changed or a minute has passed. The minute is for LDAP.

**Cost.** One more login a minute for each connection in use.

**Test.** `test_a_changed_password_ends_a_session_that_is_in_use`, in tests/explorer/test_passwords.py.

**What the first fix broke.** It took a role's `CONNECTION LIMIT` for a changed password. The kept connection is now closed and opened again.
