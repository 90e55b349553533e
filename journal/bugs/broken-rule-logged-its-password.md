# PostgreSQL's log had the password of a rule that was cut in two

**Found by** a model testing SQL and its latest fixes.

**How it showed.** After a space behind a line's closing backslash in `site/pg_hba.conf`, the log said `invalid connection type "ldapbindpasswd=..."`. With the method left out, it quoted the password as that.

**Cause.** Only three listed messages were cut short.

**Fix.** Every message about a line of `pg_hba.conf` ends before the first thing that it quotes. The log still gives the line's number.

**What failed.** Adding two messages to the list. A testing model found three more.

**Cost.** None.

**Test.** `test_no_log_has_the_password_of_a_rule` in tests/cluster/test_site_authentication.py.
