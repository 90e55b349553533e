# `status --check` succeeded while analysts could not log in or read

**Found by** a model testing the operator's tools.

**How it showed.** It passed with every connection taken, and with a PostgreSQL that could not reach its coordinator. A site's own etcd that was
full was said to have no quorum.

**Cause.** It went by the members' accounts of themselves, and by whether the controller could read the catalog.

**Fix.** If nothing else is wrong, `--check` begins a change and stores a state, logs in at each gateway, and counts each table on the nodes.
The administrator is exempt from the limits on connections, the right to connect and the wait for rights, so it looks at those.
Any `status` offers a site's etcd a write whose guard never holds.

**What failed on the way.** That write was first tried only if the controller could read the catalog, but a full etcd refused those
reads too. A real commit would add to the state at every check, for good. The login first took the operator's
libpq settings, which may be for another database.

**Cost.** A scan of each table, and lines in the audit log, at each gateway for each `--check`. It has no analyst's password, so a site's LDAP
or Kerberos server is not tried.

**Test.** `tests/cluster/test_status_observes.py`
