# A refused login wrote the site's `ldapbindpasswd` into the gateway's log

**Found by** a model testing the operator's tools.

**How it showed.** With a search-and-bind rule in `site/pg_hba.conf`, any mistyped password logged the whole rule.

**Cause.** PostgreSQL quotes the rule that a refused login matched. It also quotes the word at which it can't parse a rule, which may be the rest of a password with a space or a comma.

**Fix.** The extension cuts both from the message, for RADIUS secrets too. The file and line are still named.

**Cost.** The log no longer spells out a misspelt option. `pg_hba_file_rules` does, to the administrator.

**Test.** `test_no_log_has_the_password_of_a_rule` in tests/cluster/test_site_authentication.py.
