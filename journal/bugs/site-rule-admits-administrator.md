# A site's rule could admit the administrator without the password

**Found by** a model testing clients.

**How it showed.** With the manual's Kerberos rules, a principal named `shellcube` was the superuser. Any site rule for connections without TLS did the same.

**Cause.** The administrator's own rule came first, but covered only TLS.

**Fix.** Every other kind of connection by that name is also settled before the site's rules: by password from the loopback address, and by refusal from elsewhere.

**Cost.** A site's rule can no longer refuse the administrator's password from the loopback address, as it already could not over TLS.

**Test.** `test_no_rule_of_the_sites_admits_the_administrator` in `tests/cluster/test_gateway_postgres.py`.
