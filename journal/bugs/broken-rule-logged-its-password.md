# PostgreSQL's log had the password of a rule that was cut in two

**Found by** a model testing SQL and its latest fixes.

**How it showed.** After a space behind a line's closing backslash in `site/pg_hba.conf`, the log said `invalid connection type "ldapbindpasswd=..."`. With the method left out, it quoted the password as that.

**Cause.** Those two messages were not among the ones that are cut short.

**Fix.** They are. The log still gives the line's number.

**Cost.** None.

**Test.** `test_no_log_has_the_password_of_a_rule` in tests/cluster/test_site_authentication.py.
