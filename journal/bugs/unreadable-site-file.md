# A site file that could not be read counted as empty

**Found by** a model reading the code against Linux's manual.

**How it showed.** With `site/pg_hba.conf` and `site/postgresql.conf` unreadable, a rejected user was admitted and a limit on extracts was lifted. `status` said healthy.

**Cause.** Every failure to read was taken for absence. The same held for `site/server.key`.

**Fix.** Only a missing file is empty, and a link that leads nowhere is not missing. Otherwise the last contents stay, from a copy in the gateway's
folder if it has restarted, and `status` names the file.

**Cost.** A gateway that has never been able to read the file doesn't start.

**Test.** `test_a_site_file_that_cannot_be_read_keeps_its_restrictions` in `tests/cluster/test_gateway_postgres.py`.
