# `status --check` passed while LDAP or a keytab kept analysts out

**Found by** a model fixing `status --check`.

**How it showed.** With the directory stopped or its certificate not trusted, or with the keytab gone, no external analyst could log in. The check said *Healthy*.

**Cause.** It logs in as the administrator, whom the site's rules never apply to.

**Fix.** In that session, PostgreSQL reads the keytab if there is a `gss` rule. For each `ldap` rule it connects, starts TLS and binds, with the rule's own account or none.
So the account, the routes and `ldap.conf` are those of a real login, and no password leaves the server.

Logging in as an analyst with a wrong password would not do: PostgreSQL gives the same error as for a dead server, and the directory may lock the account.

**Cost.** One bind for each rule and gateway, which waits up to 5 s at each step. A rule fails the check even if nobody uses it. The extension links OpenLDAP, as PostgreSQL does.
Gateways never talk to the KDC, so that is not tried, and nor is whether the keytab's keys are current.

**Test.** `test_ldap` and `test_kerberos` in tests/cluster/test_site_authentication.py.
