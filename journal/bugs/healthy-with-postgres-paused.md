# `status --check` succeeded while the only PostgreSQL took no connections

**Found by** a model testing the operator's tools

**How it showed.** With the postmaster paused, `status` was healthy and every client hung.

**Cause.** It believed the gateway's `/health`, which asks only whether the process exists.

**Fix.** `status` opens a connection to each gateway's SQL port, as far as the request for a password. It doesn't log in or read,
and `/health` is unchanged.

**Cost.** One connection to each gateway, and 5 s if one hangs.

**Test.** `tests/cluster/test_status_observes.py`
