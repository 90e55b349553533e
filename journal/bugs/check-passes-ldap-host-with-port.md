# `status --check` passed `ldapserver=HOST:PORT`

**Found by** a model testing the operator's tools.

**How it showed.** Nobody could log in, and the check exited 0.

**Cause.** PostgreSQL adds its default port to each server, and the check added none.

**Fix.** The check adds it too.

**Cost.** None.

**Test.** `tests/cluster/test_site_authentication.py`: `test_ldap`.
